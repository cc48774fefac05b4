package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two of three storage nodes come back from a power cut. Every view that an operator has must say why they wait. */
class WaitingForWitnessesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String ALERT = "DriftwoodNodeNotVouchedFor";

    @Test
    void statusHealthTheConsoleAndAnAlertNameTheWaitAndOneCommandEndsIt() {
        try (var terminal = new Terminal()) {
            LocalCluster cluster =
                    LocalCluster.create(terminal.dir(), ClusterSpec.of(3, 1)).start();
            NodeClient client = cluster.node("c0").client();
            Retrying.untilOk(PATIENCE, () -> client.createBucket("box"));
            Retrying.untilOk(PATIENCE, () -> client.put("box/key", "saved"));
            assertThat(terminal.succeeds("trust", "--not-restored", "s0").out()).contains("nothing has changed");
            cluster.powerOffAll();
            List<LabNode> back = Stream.of("s0", "s1", "c0").map(cluster::node).toList();
            back.forEach(LabNode::start);

            for (LabNode node : back.subList(0, 2)) {
                await().atMost(PATIENCE)
                        .ignoreExceptions()
                        .until(() -> reasonOf(node), "waiting_for_witnesses"::equals);
            }
            cluster.node("c0").awaitReady();
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(terminal.succeeds("status").out())
                            .containsPattern("s0 .* waiting ")
                            .contains("s1 does not vote", "Not answering: s2.", "Not settled")
                            .contains("./driftwood trust --not-restored s0,s1"));
            assertThat(consoleOf(back.getFirst())).contains("waiting", "witnesses answer: s2");
            assertAlertFiresFor(List.of("s0", "s1"), back, terminal.dir());

            assertThat(terminal.succeeds("trust", "--not-restored", "s0,s1").out())
                    .contains("Trusted the disks of s0, s1");

            assertThat(Retrying.untilOk(PATIENCE, () -> client.get("box/key")).text())
                    .isEqualTo("saved");
            Retrying.untilOk(PATIENCE, () -> client.put("box/key", "and going on"));
            back.forEach(LabNode::awaitReady);
            assertThat(terminal.succeeds("status").out()).doesNotContain("waiting", "trust");
            assertAlertFiresFor(List.of(), back, terminal.dir());
        }
    }

    private static String reasonOf(LabNode node) {
        return node.client().send("GET", "/v1/health").json().path("reason").asText();
    }

    private static String consoleOf(LabNode node) {
        return ExternalCommand.of(
                        "env",
                        "DRIFTWOOD_TOKEN=" + node.client().token(),
                        "/usr/bin/python3",
                        "-B",
                        inCheckout("lab/src/test/clients/console_text.py"),
                        node.url().toString(),
                        "wait for their witnesses")
                .run();
    }

    /** Has promtool run the shipped rules on what these nodes serve now, as if it had stayed so for five minutes. */
    private static void assertAlertFiresFor(List<String> expected, List<LabNode> nodes, Path folder) {
        List<Map<String, String>> series = nodes.stream()
                .flatMap(node -> node.client()
                        .send("GET", "/metrics")
                        .text()
                        .lines()
                        .filter(line -> line.matches("driftwood_\\w+ [0-9.]+"))
                        .map(line -> line.split(" "))
                        .map(sample -> Map.of(
                                "series",
                                "%s{instance=\"%s\"}".formatted(sample[0], node.name()),
                                "values",
                                sample[1] + "+0x5")))
                .toList();
        List<Map<String, Object>> firing = expected.stream()
                .map(name -> Map.<String, Object>of(
                        "labels",
                        "ALERTS{alertname=\"%s\", alertstate=\"firing\", instance=\"%s\", severity=\"critical\"}"
                                .formatted(ALERT, name),
                        "value",
                        1))
                .toList();
        var query =
                Map.of("expr", "ALERTS{alertname=\"%s\"}".formatted(ALERT), "eval_time", "4m", "exp_samples", firing);
        var test = Map.of("interval", "1m", "input_series", series, "promql_expr_test", List.of(query));
        Path file = folder.resolve("alert-test.json");
        Json.write(
                file,
                Map.of("rule_files", List.of(inCheckout("release/etc/prometheus-alerts.yml")), "tests", List.of(test)));
        ExternalCommand.of(inCheckout("build/tools/promtool"), "test", "rules", file.toString())
                .run();
    }

    private static String inCheckout(String path) {
        return Checkout.root().resolve(path).toString();
    }
}
