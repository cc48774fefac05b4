/**
 * Which nodes seem to be there. Suspicion is quick, local and only steers routing. Loss is slow, is decided by the map's
 * leader alone, and moves data. Nothing here bears on safety.
 */
package dev.driftwood.replication.liveness;
