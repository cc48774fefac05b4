package dev.driftwood.replication;

import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;

/**
 * Where a state stands in its group's log. It is the same on every replica.
 *
 * @param index the entry being applied, or the last one applied. Many commands share one entry, so it is not unique
 * @param roster the group's members as committed at that entry
 * @param range the hashes that are still the group's own. Until a founding shard first splits, nobody can send it any
 *     others, and this is {@link HashRange#ALL}
 */
public record ApplyContext(GroupId group, long index, CommittedMembers roster, HashRange range) {}
