package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Splits the shards that this node leads when the cluster has outgrown them: the widest first, and one at a time. */
final class ShardSplitter implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(ShardSplitter.class);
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

    private void splitOne() throws GroupFailure {
        ClusterMap map = mapLog.maps().current();
        List<ShardId> due = mapLog.groups().replicas().stream()
                .filter(Replica::isLeader)
                .map(Replica::group)
                .filter(ShardId.class::isInstance)
                .map(ShardId.class::cast)
                .filter(shard -> SplitPolicy.shouldSplit(map, shard, isSilent))
                .sorted(Comparator.comparingLong(
                        shard -> map.rangeOf(shard).orElseThrow().parts()))
                .toList();
        for (ShardId shard : due) {
            try {
                mapLog.groups().split(shard, Deadline.after(MapClient.PATIENCE));
                return;
            } catch (NotApplied refusal) {
                // A shard that cannot split must not hold up the others.
                log.debug("{} is not split yet: {}", shard, refusal.getMessage());
            }
        }
    }
}
