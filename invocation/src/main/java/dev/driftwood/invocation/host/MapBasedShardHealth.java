package dev.driftwood.invocation.host;

import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.AbstractList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What the circuit breaker needs to know, from this node's copy of the map and its opinion of its peers. */
public record MapBasedShardHealth(
        MapCache maps, PeerSuspicion liveness, HomeClient homes, BooleanSupplier lacksWitnesses)
        implements ShardCircuitBreaker.Shards {
    @Override
    public ShardId shardFor(KeyHash key) {
        return maps.current().shardFor(key);
    }

    @Override
    public List<KeyHash> oneKeyOfEach() {
        List<Shard> shards = maps.current().shards();
        return new AbstractList<>() {
            @Override
            public KeyHash get(int index) {
                return new KeyHash(shards.get(index).firstHash());
            }

            @Override
            public int size() {
                return shards.size();
            }
        };
    }

    @Override
    public boolean looksDown(ShardId shard) {
        List<NodeId> holders = maps.current().holders(shard);
        int usable = 0;
        for (NodeId holder : holders) {
            usable += liveness.healthOf(holder).mayTakeWork() ? 1 : 0;
        }
        return usable <= holders.size() / 2;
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

    @Override
    public boolean answers(KeyHash key, Duration patience) {
        return homes.answers(key, patience);
    }
}
