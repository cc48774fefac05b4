/**
 * An operator's last resort for groups that cannot go on: which copy each carries on from, and the order of the steps.
 * It knows nothing of disks or of Ratis. Start at {@link dev.driftwood.replication.revival.Revival}.
 */
package dev.driftwood.replication.revival;
