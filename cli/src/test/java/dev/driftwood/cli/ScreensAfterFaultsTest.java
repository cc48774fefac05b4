package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The console and {@code status} stay true while nodes restart and die. */
class ScreensAfterFaultsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void theyTellOfFailuresBeforeARestartAndOfWhatDeadNodesMean() {
        try (var terminal = new Terminal()) {
            LocalCluster cluster = LocalCluster.create(terminal.dir(), ClusterSpec.of(3, 0));
            cluster.start().deployShippedFunctions("sample");
            var arguments = Map.of("source", "box/missing", "offset", 0, "length", 1);
            Retrying.untilEnded(PATIENCE, () -> cluster.client().invokeAs("early", "sample", arguments));
            cluster.killAll();
            cluster.nodes().forEach(LabNode::start);
            cluster.nodes().forEach(LabNode::awaitReady);
            awaitStatus(terminal, "All 12 shards can be read and written. Each working shard can lose 1 more");

            cluster.node("s2").kill();
            awaitStatus(terminal, "(?s)s2 [^\\n]* suspect +12 +0 .*All 12 shards can be .* failure can stop: 12");
            JsonNode seen = watchUntilItDies(cluster.node("s1"));

            assertThat(seen.path("page").asText())
                    .contains("not settled", "All 12 shards can be", "not_found", "Counts begin when a node starts")
                    .containsPattern("s2\\s+suspect\\s+no answer\\s+12 replicas, out of reach");
            assertThat(seen.path("focus").asText()).isEqualTo("early");
            assertThat(seen.path("journey").asText()).contains("sample failed");
            assertThat(seen.path("width").asInt()).isLessThanOrEqualTo(375);
            assertThat(seen.path("header").asText()).contains("unknown").doesNotContain("shards");
            awaitStatus(terminal, "12 of 12 shards cannot be read or written");
        }
    }

    private static void awaitStatus(Terminal terminal, String pattern) {
        await().atMost(PATIENCE)
                .untilAsserted(
                        () -> assertThat(terminal.succeeds("status").out()).containsPattern(pattern));
    }

    private static JsonNode watchUntilItDies(LabNode node) {
        return Json.parse(ExternalCommand.of(
                        "env",
                        "DRIFTWOOD_TOKEN=" + node.client().token(),
                        "/usr/bin/python3",
                        "-B",
                        Checkout.root()
                                .resolve("lab/src/test/clients/console_faults.py")
                                .toString(),
                        node.url().toString(),
                        "early",
                        String.valueOf(node.process().orElseThrow().pid()))
                .run());
    }
}
