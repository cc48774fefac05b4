package dev.driftwood.cluster.membership;

import dev.driftwood.cluster.Chore;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.balance.Growth;
import dev.driftwood.cluster.consensus.GroupFailure;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.ShardId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Splits the shards that this node leads when the cluster has outgrown them: the widest first, and one at a time. */
final class Splitter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final MapLog mapLog;
    private final Predicate<NodeId> isSilent;
    private final Chore chore = new Chore("shard-split", INTERVAL, this::splitOne);

    Splitter(MapLog mapLog, Predicate<NodeId> isSilent) {
        this.mapLog = mapLog;
        this.isSilent = isSilent;
    }

    void start() {
        chore.start();
    }

    @Override
    public void close() {
        chore.close();
    }

    private void splitOne() throws GroupFailure {
        ClusterMap map = mapLog.maps().current();
        List<ShardId> due = mapLog.groups().replicas().stream()
                .filter(Replica::isLeader)
                .map(Replica::group)
                .filter(ShardId.class::isInstance)
                .map(ShardId.class::cast)
                .filter(shard -> Growth.shouldSplit(map, shard, isSilent))
                .sorted(Comparator.comparingLong(
                        shard -> map.rangeOf(shard).orElseThrow().parts()))
                .toList();
        if (!due.isEmpty()) {
            mapLog.groups().split(due.getFirst(), Deadline.after(MapLog.PATIENCE));
        }
    }
}
