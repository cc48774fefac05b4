package dev.driftwood.gateway.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Release;
import dev.driftwood.gateway.api.ClasspathResources;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.api.Readiness;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.wire.NodeActivity;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.statistics.StatisticsSum;
import dev.driftwood.invocation.wire.StatisticsReport;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.upkeep.BucketUsageMeter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves the console's page, and asks every node what it is doing, but only while somebody is looking. */
public final class Console {
    private static final Rpc<Empty, NodeActivity> ACTIVITY =
            Rpc.of("console.activity", TrafficClass.CONTROL, Empty.parser(), NodeActivity.parser());

    /** A report can be tens of kilobytes, which look-ups and proposals should not wait behind. */
    private static final Rpc<Empty, StatisticsReport> STATISTICS =
            Rpc.of("console.statistics", TrafficClass.CONTINUATION, Empty.parser(), StatisticsReport.parser());

    private static final Duration ACTIVITY_LIFE = Duration.ofSeconds(1);
    private static final Duration LEAST_STATISTICS_LIFE = Duration.ofSeconds(3);

    /** Adding up the largest report takes 2 ms, so surveys stay below a twentieth of a core in a cluster of any size. */
    private static final Duration STATISTICS_LIFE_PER_NODE = Duration.ofMillis(50);

    private static final int SHOWN_OBJECTS = 10;

    /** They become one module, in this order. */
    private static final List<String> SCRIPTS =
            List.of("elements.js", "nodes.js", "functions.js", "workflows.js", "journey.js", "main.js");

    private static final String HTML = "text/html; charset=utf-8";
    private static final String NOTHING_FROM_OUTSIDE =
            "default-src 'none'; connect-src 'self'; script-src 'unsafe-inline'; style-src 'unsafe-inline';"
                    + " form-action 'none'; frame-ancestors 'none'";

    private final Transport transport;
    private final Groups groups;
    private final long startedNanos = System.nanoTime();
    private final MapCache maps;
    private final MeterRegistry meters;
    private final Supplier<Map<String, Double>> hotObjects;
    private final Supplier<Readiness> readiness;
    private final InstantSource clock;
    private final BrieflyCachedAnswer<Activity> activity =
            new BrieflyCachedAnswer<>(this::clusterActivity, () -> ACTIVITY_LIFE, System::nanoTime);
    private final BrieflyCachedAnswer<Statistics> statistics =
            new BrieflyCachedAnswer<>(this::clusterStatistics, this::statisticsLife, System::nanoTime);

    record Activity(List<Node> nodes, List<HotObject> hotObjects, Map<String, Long> bucketBytes) {}

    record Node(
            String name,
            long clockMillis,
            long uptimeMillis,
            int ledShards,
            long cpuMillis,
            int cores,
            long attempts,
            long shippedBytes,
            long pulledBytes,
            String release,
            long diskFreeBytes,
            long diskSizeBytes,
            @Nullable NotReady notReady) {}

    record NotReady(String reason, String message) {}

    record HotObject(String key, double readsPerSecond) {}

    private record Statistics(StatisticsReport total, long currentMinute, List<String> silentNodes) {
        StatisticsBody seenBy(Caller caller) {
            return StatisticsBody.of(total, currentMinute, silentNodes, caller);
        }
    }

    public Console(
            Transport transport,
            Groups groups,
            MapCache maps,
            MeterRegistry meters,
            InvocationService functions,
            Supplier<Readiness> readiness,
            InstantSource clock) {
        this.transport = transport;
        this.groups = groups;
        this.maps = maps;
        this.meters = meters;
        this.hotObjects = functions::hotObjects;
        this.readiness = readiness;
        this.clock = clock;
        transport.serve(ACTIVITY, (_, _) -> ownActivity());
        transport.serve(STATISTICS, (_, _) -> functions.statistics().report());
    }

    /** A browser cannot send the token before it has the page that asks for it, so the page comes with the 401 too. */
    public List<Endpoint> endpoints() {
        String script = SCRIPTS.stream().map(Console::resource).collect(joining("\n"));
        byte[] page = resource("console.html").replace("/* SCRIPTS */", script).getBytes(UTF_8);
        return List.of(
                Endpoint.of("console", "GET", "/console", _ -> confined(Response.of(200, HTML, page)))
                        .openTo(Audience.MONITORS)
                        .withErrors(failure -> confined(failure.toResponse(HTML, page))),
                Endpoint.of("activity", "GET", "/v1/activity", _ -> Json.response(200, activity.get()))
                        .openTo(Audience.MONITORS),
                Endpoint.of(
                                "statistics",
                                "GET",
                                "/v1/statistics",
                                call -> Json.response(200, statistics.get().seenBy(call.caller())))
                        .openTo(Audience.MONITORS));
    }

    private Activity clusterActivity() {
        var nodes = new ArrayList<Node>();
        var rates = new HashMap<String, Double>();
        var buckets = new TreeMap<String, Long>();
        var _ = askEveryNode(ACTIVITY, (node, answer) -> {
            nodes.add(describe(node, answer));
            answer.getBucketBytesMap().forEach((bucket, bytes) -> buckets.merge(bucket, bytes, Long::sum));
            answer.getHotObjectsMap().forEach((key, rate) -> rates.merge(key, rate, Double::sum));
        });
        List<HotObject> hottest = rates.entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .limit(SHOWN_OBJECTS)
                .map(entry -> new HotObject(entry.getKey(), entry.getValue()))
                .toList();
        return new Activity(
                nodes.stream().sorted(Comparator.comparing(Node::name)).toList(), hottest, buckets);
    }

    private Duration statisticsLife() {
        Duration bySize =
                STATISTICS_LIFE_PER_NODE.multipliedBy(maps.current().members().size());
        return Collections.max(List.of(LEAST_STATISTICS_LIFE, bySize));
    }

    private Statistics clusterStatistics() {
        long currentMinute = TimeUnit.MILLISECONDS.toMinutes(clock.millis());
        var sum = new StatisticsSum(currentMinute);
        List<String> silent = askEveryNode(STATISTICS, (_, report) -> sum.add(report));
        return new Statistics(sum.total(), currentMinute, silent);
    }

    private <A extends MessageLite> List<String> askEveryNode(Rpc<Empty, A> question, BiConsumer<NodeId, A> onAnswer) {
        List<NodeId> nodes = maps.current().members().stream()
                .filter(member -> !member.lost())
                .map(member -> member.id())
                .toList();
        return NodeSurvey.ask(
                nodes,
                (node, deadline) -> transport.call(node, question, Empty.getDefaultInstance(), deadline),
                onAnswer);
    }

    private NodeActivity ownActivity() {
        Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        return NodeActivity.newBuilder()
                .setClockMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()))
                .setUptimeMillis(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos))
                .setLedShards((int) groups.replicas().stream()
                        .filter(replica -> replica.group() instanceof ShardId && replica.isLeader())
                        .count())
                .setReadiness(readiness.get().name())
                .setCpuMillis(cpu.toMillis())
                .setCores(Runtime.getRuntime().availableProcessors())
                .setAttempts((long) meters.get("driftwood.attempts").gauge().value())
                .setShippedBytes((long)
                        meters.get("driftwood.continuation.shipped").summary().totalAmount())
                .setPulledBytes((long)
                        meters.get("driftwood.store.pulled.bytes").counter().count())
                .putAllHotObjects(hotObjects.get())
                .setRelease(Release.NAME)
                .setDiskFreeBytes(sumOf("driftwood.disk.free.bytes"))
                .setDiskSizeBytes(sumOf("driftwood.disk.size.bytes"))
                .putAllBucketBytes(meters.find(BucketUsageMeter.METRIC).gauges().stream()
                        .collect(Collectors.toMap(
                                gauge -> String.valueOf(gauge.getId().getTag("bucket")),
                                gauge -> (long) gauge.value(),
                                Math::max)))
                .build();
    }

    private long sumOf(String metric) {
        return (long)
                meters.find(metric).gauges().stream().mapToDouble(Gauge::value).sum();
    }

    private static Node describe(NodeId node, NodeActivity activity) {
        Readiness state = Readiness.valueOf(activity.getReadiness());
        return new Node(
                node.name(),
                activity.getClockMillis(),
                activity.getUptimeMillis(),
                activity.getLedShards(),
                activity.getCpuMillis(),
                activity.getCores(),
                activity.getAttempts(),
                activity.getShippedBytes(),
                activity.getPulledBytes(),
                activity.getRelease(),
                activity.getDiskFreeBytes(),
                activity.getDiskSizeBytes(),
                state == Readiness.READY ? null : new NotReady(state.name().toLowerCase(Locale.ROOT), state.message()));
    }

    private static String resource(String name) {
        return new String(ClasspathResources.read(Console.class, name), UTF_8);
    }

    /** No other page may frame the console, or keep a handle on its window. */
    private static Response confined(Response page) {
        return page.with("Content-Security-Policy", NOTHING_FROM_OUTSIDE)
                .with("Cross-Origin-Opener-Policy", "same-origin");
    }
}
