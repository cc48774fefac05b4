package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.Table;
import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.tooling.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        header = "Show the cluster's nodes, and whether every shard is whole.",
        footer = {"", "Example:", "  DRIFTWOOD_TOKEN=... ./driftwood status --url http://10.0.0.1:7400"})
public final class StatusCommand implements Runnable {
    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        JsonNode reply = connection.ask("GET", "/v1/cluster");
        var answers = new HashMap<String, JsonNode>();
        connection
                .ask("GET", "/v1/activity")
                .path("nodes")
                .forEach(node -> answers.put(node.path("name").asText(), node));
        for (JsonNode node : reply.path("nodes")) {
            JsonNode answer = answers.getOrDefault(node.path("name").asText(), MissingNode.getInstance());
            node.withObject("")
                    .put("release", answer.path("release").textValue())
                    .put("leaders", answer.path("led_shards").asInt());
        }
        output.print(reply, () -> {
            printTable(Json.parse(reply.toString(), ClusterStatus.class), answers);
            connection.ask("GET", "/v1/engines").path("nodes").forEach(StatusCommand::warnOfSlowEngine);
        });
    }

    private static void printTable(ClusterStatus status, Map<String, JsonNode> answers) {
        var table = new Table("NODE", "ROLE", "RACK", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "RELEASE");
        for (ClusterStatus.Node node : status.nodes()) {
            table.add(
                    node.name(),
                    node.role(),
                    node.rack(),
                    node.address(),
                    isSilent(node, answers) ? "silent" : node.state(),
                    node.replicas(),
                    node.leaders(),
                    answers.getOrDefault(node.name(), MissingNode.getInstance())
                            .path("release")
                            .asText("-"));
        }
        table.print();
        System.out.println();
        System.out.println(summary(status));
        if (status.nodes().stream().anyMatch(node -> isSilent(node, answers))) {
            System.out.println("That still counts on the silent nodes, which did not answer just now. Ask again.");
        }
        printWaits(status.nodes().stream()
                .filter(node -> !node.waitingFor().isEmpty())
                .toList());
    }

    /** The failure detector takes a few seconds to suspect a node. */
    private static boolean isSilent(ClusterStatus.Node node, Map<String, JsonNode> answers) {
        return node.state().equals("up") && !answers.containsKey(node.name());
    }

    private static void warnOfSlowEngine(JsonNode node) {
        String name = node.path("name").asText();
        if (node.hasNonNull("cannot_compile")) {
            System.out.printf(
                    "%s cannot compile functions, because %s.%n",
                    name, node.path("cannot_compile").asText());
        }
        if (node.path("fallback_modules").asInt() > 0) {
            System.out.printf(
                    "%s has no native code for %d of its functions, and runs those on the slower JVM engine.%n",
                    name, node.path("fallback_modules").asInt());
        }
    }

    private static void printWaits(List<ClusterStatus.Node> waiting) {
        if (waiting.isEmpty()) {
            return;
        }
        System.out.println();
        for (ClusterStatus.Node node : waiting) {
            System.out.printf(
                    "%s does not vote until its witnesses confirm its disk. %s%n", node.name(), node.advice());
        }
        if (waiting.size() > 1
                && waiting.stream().allMatch(node -> node.advice().contains("--not-restored"))) {
            System.out.println("If that holds for all of them: ./driftwood trust --not-restored "
                    + waiting.stream().map(ClusterStatus.Node::name).collect(Collectors.joining(",")));
        }
    }

    static String summary(ClusterStatus status) {
        if (status.shards() == 0) {
            return "This node has not joined a cluster yet. Its log says what it is waiting for.";
        }
        int lostFiles = lostFilesIn(status);
        String shards = status.settled()
                ? (lostFiles == 0 ? "All are whole, and none is moving." : "All have their nodes, and none is moving.")
                : "Not settled: %d groups miss a node, and %d are moving."
                        .formatted(status.degraded(), status.moving());
        boolean isStuck = status.moving() == 0
                && status.nodes().stream()
                        .anyMatch(node -> node.replicas() > 0
                                && (node.role().equals("compute")
                                        || node.state().equals("draining")));
        if (isStuck) {
            shards += " A compute or draining node still has replicas. If they stay, add a storage node.";
        } else if (!status.settled() && status.degraded() == 0 && status.moving() == 0) {
            shards +=
                    status.nodes().stream().anyMatch(node -> !node.waitingFor().isEmpty())
                            ? " A node waits for its witnesses."
                            : " Not every group is known to have a leader yet, or a move or split is about to begin.";
        }
        if (lostFiles > 0) {
            shards +=
                    " Lost files: %d or more. Their objects cannot be read whole. Start any former node that still has its disks, or else write them again or delete them."
                            .formatted(lostFiles);
        }
        return "%s%n%s The map is on %s."
                .formatted(status.availability().message(), shards, String.join(", ", status.mapGroup()));
    }

    static int lostFilesIn(ClusterStatus status) {
        return status.nodes().stream()
                .mapToInt(ClusterStatus.Node::lostFiles)
                .max()
                .orElse(0);
    }
}
