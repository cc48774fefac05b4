package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UpgradeFinishTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aStoppedNodeHoldsItBackOnlyUntilItIsDrained() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(4, 1));
        var operator = new Operator(cluster.node("s0"));
        NodeClient client = operator.console().client();
        operator.awaitSettledOn("s0", "s1", "s2", "s3");
        operator.drain("s3").orThrow();
        operator.awaitSettledOn("s0", "s1", "s2");
        cluster.node("s3").stop();
        cluster.node("c0").stop();

        assertThat(client.send("POST", "/v1/cluster/upgrade").text())
                .contains(": c0.", "drain")
                .doesNotContain("s3");

        operator.drain("c0").orThrow();
        client.send("POST", "/v1/cluster/upgrade").orThrow();
    }
}
