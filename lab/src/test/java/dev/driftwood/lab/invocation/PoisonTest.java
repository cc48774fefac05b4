package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PoisonTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aFunctionThatKillsEveryNodeItRunsOnFailsWithoutWriting() throws InterruptedException {
        var cluster =
                TestCluster.on(Tripwire.allowIn(LAB.create(ClusterSpec.of(3, 0).withSetting("log.json", "on")))
                        .start());
        int deaths = 0;
        try (var tripwire = new Tripwire(cluster.nodes(), Tripwire.Step.BEFORE_THE_COMMIT)) {
            cluster.sendAndLeave(
                    cluster.nodes().node("s0"), "poison", "append", Map.of("key", "test/log", "line", "once"));
            while (true) {
                await().atMost(TestCluster.PATIENCE)
                        .until(() -> tripwire.hasStop()
                                || cluster.client().find("poison").ended());
                if (!tripwire.hasStop()) {
                    break;
                }
                LabNode victim = tripwire.awaitStop();
                victim.kill();
                assertThat(++deaths).isLessThanOrEqualTo(5);
                tripwire.watch(victim.start());
                victim.awaitReady();
            }
        }

        InvocationReply ended = cluster.awaitEnd("poison");
        assertThat(deaths).isGreaterThan(1);
        assertThat(ended.state()).isEqualTo("failed");
        assertThat(ended.writes()).isEmpty();
        assertThat(cluster.nodes().nodes().stream().flatMap(node -> node.log().lines()))
                .as("an operator can find out why")
                .anyMatch(line -> line.contains("Giving up") && line.matches("\\{.*\"invocation\": ?\"poison\".*}"));
        assertThat(cluster.client().get("test/log").status()).isEqualTo(404);
    }
}
