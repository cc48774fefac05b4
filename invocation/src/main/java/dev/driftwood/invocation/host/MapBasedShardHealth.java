package dev.driftwood.invocation.host;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** What the circuit breaker needs to know, from this node's copy of the map and its opinion of its peers. */
public record MapBasedShardHealth(MapCache maps, PeerSuspicion liveness, BooleanSupplier lacksWitnesses)
        implements ShardCircuitBreaker.Shards {
    @Override
    public ShardId shardFor(KeyHash key) {
        return maps.current().shardFor(key);
    }

    @Override
    public List<KeyHash> keysInDoubt() {
        ClusterMap map = maps.current();
        return liveness.groupsInDoubt()
                .flatMap(group -> group instanceof ShardId shard ? map.rangeOf(shard).stream() : Stream.empty())
                .map(range -> new KeyHash(range.first()))
                .toList();
    }

    @Override
    public Duration outage(ShardId shard) {
        return liveness.outageOf(shard);
    }

    @Override
    public boolean hasLeader(ShardId shard) {
        return liveness.hasLeader(shard);
    }

    /** Two holders that can hear each other but too few witnesses are no majority, since neither may vote. */
    @Override
    public boolean looksGone(ShardId shard) {
        List<NodeId> holders = maps.current().holders(shard);
        return liveness.lacksMajority(holders)
                || (holders.stream().anyMatch(liveness::isSuspect) && lacksWitnesses.getAsBoolean());
    }

    @Override
    public boolean isStarved(ShardId shard) {
        return liveness.needsStarvedVoter(maps.current().holders(shard));
    }

    @Override
    public Duration commandTime(ShardId shard) {
        return liveness.commandTime(shard, maps.current().holders(shard));
    }

    @Override
    public boolean needsSlowDisk(ShardId shard) {
        return liveness.needsSlowDisk(maps.current().holders(shard));
    }

    @Override
    public boolean waitsForSlowDisk(ShardId shard) {
        return liveness.waitsForSlowDisk(maps.current().holders(shard));
    }
}
