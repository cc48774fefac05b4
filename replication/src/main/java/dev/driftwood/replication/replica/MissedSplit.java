package dev.driftwood.replication.replica;

import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import java.util.Optional;

/**
 * A split that the map has heard of, and that a shard forgot when it was revived. Until it splits again, which gives
 * the same child, two shards think that they have the upper half.
 *
 * @param range the shard's hashes before the split
 */
record MissedSplit(HashRange range, ShardId child) {
    static Optional<MissedSplit> of(ApplyContext shard, ClusterMap map) {
        return RecoveryEpoch.of(shard.index()).number() == 0 ? Optional.empty() : unknownTo(shard, map);
    }

    /** The earliest, if there are several. A shard that has never split does not know where its range ends. */
    static Optional<MissedSplit> unknownTo(ApplyContext shard, ClusterMap map) {
        if (!(shard.group() instanceof ShardId id)) {
            return Optional.empty();
        }
        return map.rangeOf(id)
                .flatMap(left -> map.shards().reversed().stream()
                        .filter(other -> other.firstHash() > left.last())
                        .map(other -> new HashRange(
                                left.first(),
                                map.rangeAround(new KeyHash(other.firstHash())).last()))
                        .filter(range -> shard.range().contains(new KeyHash(range.last())))
                        .filter(range -> !shard.range().equals(HashRange.ALL) || !reachesNextFounder(range, id, map))
                        .map(range -> new MissedSplit(range, new ShardId(Math.toIntExact(id.value() + range.parts()))))
                        .filter(split -> map.shards()
                                .contains(new Shard(
                                        split.child, split.range.upperHalf().first())))
                        .findFirst());
    }

    /** The first map's shards are numbered in order. Only if there was just one is the next number a child's. */
    private static boolean reachesNextFounder(HashRange range, ShardId id, ClusterMap map) {
        return range.parts() > 1
                && map.rangeOf(new ShardId(id.value() + 1))
                        .filter(next -> range.contains(new KeyHash(next.first())))
                        .isPresent();
    }
}
