package dev.driftwood.gateway.console;

import com.google.protobuf.Empty;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.MapCache;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Rpc;
import dev.driftwood.cluster.transport.Transport;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.api.Resources;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.wire.NodeActivity;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Serves the console's page, and asks every node what it is doing, but only while somebody is looking. */
public final class Console {
    private static final Rpc<Empty, NodeActivity> ACTIVITY =
            Rpc.of("console.activity", Lane.CONTROL, Empty.parser(), NodeActivity.parser());
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final int SHOWN_OBJECTS = 10;
    private static final int ASKED_AT_ONCE = 128;
    private static final String HTML = "text/html; charset=utf-8";
    private static final String NOTHING_FROM_OUTSIDE =
            "default-src 'none'; connect-src 'self'; script-src 'unsafe-inline'; style-src 'unsafe-inline';"
                    + " form-action 'none'; frame-ancestors 'none'";

    private final Transport transport;
    private final MapCache maps;
    private final MeterRegistry meters;
    private final Supplier<Map<String, Double>> hotObjects;

    record Activity(List<Node> nodes, List<HotObject> hotObjects) {}

    record Node(String name, long cpuMillis, int cores, long attempts, long shippedBytes, long pulledBytes) {}

    record HotObject(String key, double readsPerSecond) {}

    /** @param hotObjects reads a second through this node, by key */
    public Console(Transport transport, MapCache maps, MeterRegistry meters, Supplier<Map<String, Double>> hotObjects) {
        this.hotObjects = hotObjects;
        this.transport = transport;
        this.maps = maps;
        this.meters = meters;
        transport.serve(ACTIVITY, (_, _) -> ownActivity());
    }

    /** A browser cannot send the token before it has the page that asks for it, so the page comes with the 401 too. */
    public List<Endpoint> endpoints() {
        byte[] page = Resources.read(Console.class, "console.html");
        return List.of(
                Endpoint.of("console", "GET", "/console", _ -> confined(Response.of(200, HTML, page)))
                        .openTo(Audience.MONITORS)
                        .withErrors(failure -> confined(failure.toResponse(HTML, page))),
                Endpoint.of("activity", "GET", "/v1/activity", _ -> Json.response(200, clusterActivity()))
                        .openTo(Audience.MONITORS));
    }

    private Activity clusterActivity() {
        Deadline deadline = Deadline.after(PATIENCE);
        var nodes = new ArrayList<Node>();
        var rates = new HashMap<String, Double>();
        maps.current().members().stream()
                .filter(member -> !member.lost())
                .gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, member -> ask(member.id(), deadline)))
                .flatMap(Optional::stream)
                .forEach(answer -> {
                    nodes.add(describe(answer.getKey(), answer.getValue()));
                    answer.getValue().getHotObjectsMap().forEach((key, rate) -> rates.merge(key, rate, Double::sum));
                });
        List<HotObject> hottest = rates.entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .limit(SHOWN_OBJECTS)
                .map(entry -> new HotObject(entry.getKey(), entry.getValue()))
                .toList();
        return new Activity(nodes, hottest);
    }

    private Optional<Map.Entry<NodeId, NodeActivity>> ask(NodeId node, Deadline deadline) {
        try {
            return Optional.of(Map.entry(node, transport.call(node, ACTIVITY, Empty.getDefaultInstance(), deadline)));
        } catch (CallFailed _) {
            return Optional.empty();
        }
    }

    private NodeActivity ownActivity() {
        Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        return NodeActivity.newBuilder()
                .setCpuMillis(cpu.toMillis())
                .setCores(Runtime.getRuntime().availableProcessors())
                .setAttempts((long) meters.get("driftwood.attempts").gauge().value())
                .setShippedBytes((long)
                        meters.get("driftwood.continuation.shipped").summary().totalAmount())
                .setPulledBytes((long)
                        meters.get("driftwood.store.pulled.bytes").counter().count())
                .putAllHotObjects(hotObjects.get())
                .build();
    }

    private static Node describe(NodeId node, NodeActivity activity) {
        return new Node(
                node.name(),
                activity.getCpuMillis(),
                activity.getCores(),
                activity.getAttempts(),
                activity.getShippedBytes(),
                activity.getPulledBytes());
    }

    /** No other page may frame the console, or keep a handle on its window. */
    private static Response confined(Response page) {
        return page.with("Content-Security-Policy", NOTHING_FROM_OUTSIDE)
                .with("Cross-Origin-Opener-Policy", "same-origin");
    }
}
