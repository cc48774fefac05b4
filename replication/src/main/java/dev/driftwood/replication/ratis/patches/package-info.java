/**
 * Mends the faults of Ratis 3.3.0, one in each class. Only this package reaches what Ratis keeps private, and
 * {@link dev.driftwood.replication.ratis.patches.RatisPatches} checks at start-up that all of that is still there.
 */
package dev.driftwood.replication.ratis.patches;
