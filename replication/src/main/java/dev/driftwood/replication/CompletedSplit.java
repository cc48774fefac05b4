package dev.driftwood.replication;

import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;

/** A split that is complete: the shard that it made, with the hashes and the members that this shard began with. */
public record CompletedSplit(ShardId child, HashRange range, CommittedMembers founders) {}
