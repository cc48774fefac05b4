package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Splits the shards that this node leads when the cluster has outgrown them: the widest first, and one at a time. */
final class ShardSplitter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final MapClient mapLog;
    private final Predicate<NodeId> isSilent;
    private final PeriodicTask task = new PeriodicTask("shard-split", INTERVAL, this::splitOne);

    ShardSplitter(MapClient mapLog, Predicate<NodeId> isSilent) {
        this.mapLog = mapLog;
        this.isSilent = isSilent;
    }

    void start() {
        task.start();
    }

    @Override
    public void close() {
        task.close();
    }

    /**
     * A shard that has never split takes the map's word for its range. If its disks were restored from before a split that
     * the map has, it would drop that child's keys, which a revival needs.
     */
    static boolean hasForgottenASplit(ApplyContext state, ClusterMap map) {
        return state.range().equals(HashRange.ALL)
                && state.group() instanceof ShardId shard
                && map.rangeOf(shard)
                        .filter(range -> range.last() < Long.MAX_VALUE)
                        .flatMap(range -> map.group(map.shardFor(new KeyHash(range.last() + 1))))
                        .filter(GroupPlacement::isChild)
                        .isPresent();
    }

    private void splitOne() throws GroupFailure {
        ClusterMap map = mapLog.maps().current();
        List<ShardId> due = mapLog.groups().replicas().stream()
                .filter(Replica::isLeader)
                .filter(replica -> !hasForgottenASplit(replica.context(), map))
                .map(Replica::group)
                .filter(ShardId.class::isInstance)
                .map(ShardId.class::cast)
                .filter(shard -> SplitPolicy.shouldSplit(map, shard, isSilent))
                .sorted(Comparator.comparingLong(
                        shard -> map.rangeOf(shard).orElseThrow().parts()))
                .toList();
        if (!due.isEmpty()) {
            mapLog.groups().split(due.getFirst(), Deadline.after(MapClient.PATIENCE));
        }
    }
}
