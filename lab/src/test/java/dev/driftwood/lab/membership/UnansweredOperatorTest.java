package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UnansweredOperatorTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aWordThatANodeMayStillActOnIsNotReportedAsRefused() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 1));
        NodeClient client = cluster.node("c0").client().withTimeout(Operator.PATIENCE);
        client.send("POST", "/v1/nodes/s0/trust").orThrow();
        cluster.node("s1").kill();
        cluster.node("s2").kill();
        cluster.node("s0").pause();

        int trusted = client.send("POST", "/v1/nodes/s0/trust").status();
        int revived = client.send("POST", "/v1/nodes/s1,s2/gone").status();

        assertThat(trusted).as("trust").isEqualTo(504);
        assertThat(revived)
                .as("revive, which gives no order while a node is silent")
                .isEqualTo(503);
    }
}
