package dev.driftwood.lab.chaos.fault;

import static java.util.stream.Collectors.groupingBy;

import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Shard;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Records what the checks need and no client sees: where each shard's replicas are, and whose cores are saturated. */
public final class ReplicaMonitor {
    private static final double SATURATED = 0.9;

    private final FaultableCluster stage;
    private final Map<Cores, Duration> busyTimes = new HashMap<>();
    private long lastSample = Span.now();
    private long epoch;

    public ReplicaMonitor(FaultableCluster stage) {
        this.stage = stage;
    }

    /** One thread calls this, at least once a second. */
    public void sample() {
        sampleCores();
        stage.unimpaired().forEach(this::samplePlacement);
    }

    private void sampleCores() {
        var span = new Span(lastSample, Span.now());
        lastSample = span.end();
        var saturated = new ArrayList<String>();
        stage.nodes().stream().collect(groupingBy(LabNode::cores)).forEach((cores, nodes) -> {
            Duration busy = cores.busyTime();
            Duration before = busyTimes.put(cores, busy);
            double capacity = (double) span.length().toNanos() * cores.count();
            if (before != null && (double) busy.minus(before).toNanos() > SATURATED * capacity) {
                nodes.forEach(node -> saturated.add(node.name()));
            }
        });
        if (!saturated.isEmpty()) {
            stage.record(new Event.Saturation(span, saturated));
        }
    }

    /** The API gives one key's holders at a time, so this reads the whole map from the node's folder instead. */
    private void samplePlacement(LabNode node) {
        ClusterMap map = stage.whileMounted(node, () -> cachedMapOf(node));
        if (map.epoch() > epoch) {
            epoch = map.epoch();
            List<Event.Placement.Shard> shards =
                    map.shards().stream().map(shard -> placeOf(shard, map)).toList();
            stage.record(new Event.Placement(Span.now(), shards));
        }
    }

    private static Event.Placement.Shard placeOf(Shard shard, ClusterMap map) {
        GroupPlacement group = map.group(shard.id()).orElseThrow();
        return new Event.Placement.Shard(
                shard.firstHash(),
                Stream.concat(group.hosts().stream(), group.wanted().stream())
                        .map(NodeId::name)
                        .distinct()
                        .toList());
    }

    private static ClusterMap cachedMapOf(LabNode node) {
        try {
            return new MapCache(node.dataDir()).current();
        } catch (IOException _) {
            // A fault has just struck this disk. The other nodes have the map too.
            return ClusterMap.NONE;
        }
    }
}
