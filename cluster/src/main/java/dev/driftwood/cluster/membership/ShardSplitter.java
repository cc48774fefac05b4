package dev.driftwood.cluster.membership;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Splits the shards that this node leads when the {@link SplitPolicy} says so: the widest first, and one at a time. */
final class ShardSplitter implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(ShardSplitter.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final MapClient mapLog;
    private final SplitPolicy.Limits limits;
    private final Predicate<NodeId> isSilent;
    private final PeriodicTask task = new PeriodicTask("shard-split", INTERVAL, this::splitOne);
    private volatile ToLongFunction<Replica> bytesOf = _ -> 0;
    private Map<HashRange, ShardOverloadMonitor> strains = Map.of();

    ShardSplitter(MapClient mapLog, SplitPolicy.Limits limits, Predicate<NodeId> isSilent) {
        this.mapLog = mapLog;
        this.limits = limits;
        this.isSilent = isSilent;
    }

    void measureWith(ToLongFunction<Replica> sizes) {
        bytesOf = sizes;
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
        var watched = new HashMap<HashRange, ShardOverloadMonitor>();
        var due = new ArrayList<ShardId>();
        for (Replica replica : mapLog.groups().replicas()) {
            if (replica.isLeader() && replica.group() instanceof ShardId shard) {
                map.rangeOf(shard).ifPresent(range -> {
                    ShardOverloadMonitor strain = Objects.requireNonNullElseGet(
                            strains.get(range), () -> new ShardOverloadMonitor(limits, range, MonotonicClock.SYSTEM));
                    watched.put(range, strain);
                    boolean isStrained = strain.look(bytesOf.applyAsLong(replica), replica.commands());
                    if (SplitPolicy.shouldSplit(map, shard, isSilent)
                            || (isStrained && SplitPolicy.mayRelieve(map, shard, isSilent))) {
                        due.add(shard);
                    }
                });
            }
        }
        strains = watched;
        due.sort(Comparator.comparingLong(
                shard -> map.rangeOf(shard).orElseThrow().parts()));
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
