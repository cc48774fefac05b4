package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.NetworkCut;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HealthTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LAB.start(ClusterSpec.of(3, 1)).deployShippedFunctions("append");
        Retrying.untilOk(Operator.PATIENCE, () -> cluster.client().createBucket("box"));
    }

    @Test
    void aComputeNodeThatCanHearButNotSendSaysThatItIsIsolatedUntilTheCutHeals() {
        ClusterFixture.assumeNetworkRights();
        LabNode victim = cluster.node("c0");
        NodeClient client = victim.awaitReady().client();
        cluster.cut(NetworkCut.isolate("c0").oneWay(NetworkCut.Direction.OUTBOUND));
        try {
            await().atMost(Operator.PATIENCE).untilAsserted(() -> {
                var _ = client.get("box/" + UUID.randomUUID());
                assertThat(client.send("GET", "/v1/health")
                                .json()
                                .path("reason")
                                .asText())
                        .isEqualTo("isolated");
            });
            assertThat(cluster.node("s0").client().isReady()).isTrue();
        } finally {
            cluster.heal();
        }
        victim.awaitReady();
    }

    @Test
    void aNodeThatHasJustReturnedRefusesNoCallAndRunsEachOnce() {
        LabNode node = cluster.node("s2");
        node.kill();
        Retrying.untilEnded(Operator.PATIENCE, () -> append(cluster.node("s0"), "first"));
        int calls = 1;

        node.start().awaitListening();
        do {
            InvocationReply reply = append(node, "call-" + ++calls);
            assertThat(reply.state()).as("%s", reply).isEqualTo("succeeded");
        } while (!node.client().isReady());

        assertThat(node.client().get("box/log").text()).isEqualTo("once\n".repeat(calls));
    }

    private static InvocationReply append(LabNode through, String id) {
        return through.client().invokeAs(id, "append", "{\"key\":\"box/log\",\"line\":\"once\"}");
    }

    @Test
    void aRestartedNodeHasLoadedTheFunctionsBeforeItReportsReady() {
        LabNode node = cluster.node("c0");
        node.kill();

        String metrics =
                node.start().awaitReady().client().send("GET", "/metrics").text();

        assertThat(metrics).containsPattern("(?m)^driftwood_modules_loaded\\S* 1");
    }
}
