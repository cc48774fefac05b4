package dev.driftwood.lab.bench;

import dev.driftwood.lab.cluster.LocalCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** How many requests of each kind a lab's nodes have had from each other. */
public record PeerRequests(Map<String, Double> byKind) {
    private static final Pattern COUNT =
            Pattern.compile("(?m)^driftwood_transport_requests_bytes_count\\{.*?rpc=\"(.+?)\".*?} (\\S+)$");

    public static PeerRequests of(LocalCluster cluster) {
        return new PeerRequests(cluster.nodes().stream()
                .flatMap(node -> COUNT.matcher(
                                node.client().send("GET", "/metrics").text())
                        .results())
                .collect(Collectors.toMap(line -> line.group(1), line -> Double.valueOf(line.group(2)), Double::sum)));
    }

    public PeerRequests since(PeerRequests earlier) {
        var more = new HashMap<>(byKind);
        more.replaceAll((kind, count) -> count - earlier.byKind.getOrDefault(kind, 0.0));
        return new PeerRequests(more);
    }

    public double all() {
        return byKind.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
