package dev.driftwood.cluster.consensus;

import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.ShardId;

/** A split that is complete: the shard that it made, with the hashes and the members that this shard began with. */
public record Split(ShardId child, HashRange range, Roster founders) {}
