/**
 * Replicated state machines, as the rest of the system sees them. A group (a shard, or the map) has one log, and hosts
 * several independent {@link dev.driftwood.replication.ReplicatedMachine}s in it. This package knows nothing of what they
 * hold, and its users know nothing of Ratis or RocksDB, which stay in the packages below it.
 */
package dev.driftwood.replication;
