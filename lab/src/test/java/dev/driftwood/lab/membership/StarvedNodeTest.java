package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.Response;
import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StarvedNodeTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aStarvedNodeTurnsClientsAwayAndLosesItsReplicasUntilItIsWellAgain() {
        ClusterFixture.assumeNetworkRights();
        LocalCluster cluster = LAB.start(ClusterSpec.of(4, 0).withSetting("cluster.lost_after", "8s"));
        var operator = new Operator(cluster.node("s0"));
        operator.awaitSettledOn("s0", "s1", "s2", "s3");
        LabNode victim = cluster.node("s3");

        try (var writers = new Writers(cluster)) {
            writers.awaitMore(20);
            victim.starve(0.08);

            await().atMost(Operator.PATIENCE).ignoreExceptions().untilAsserted(() -> {
                Response health = victim.client().send("GET", "/v1/health");
                assertThat(health.json().path("reason").asText()).isEqualTo("starved");
                assertThat(victim.client().get("any/key").text()).contains("starved of CPU");
                assertThat(Operator.statesOf("s3", operator.status())).containsExactly("starved");
            });
            operator.awaitStatus("the replicas have left s3", status -> replicasOn("s3", status) == 0);
            writers.awaitMore(20);

            victim.restoreCpu();

            operator.awaitSettledOn("s0", "s1", "s2", "s3");
            writers.assertNothingSavedIsLost(victim.awaitReady().client());
        }
    }

    private static int replicasOn(String name, ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> node.name().equals(name))
                .mapToInt(ClusterStatus.Node::replicas)
                .sum();
    }
}
