package dev.driftwood.lab.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.NetworkCut;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PartialCutTest {
    private static final Duration PATIENCE = Duration.ofSeconds(40);

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aNodeThatCannotReachAHealthyLeaderWritesThroughAFollower() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 1));
        NodeClient gateway = cluster.node("c0").client();
        Retrying.untilOk(PATIENCE, () -> gateway.createBucket("notes"));
        Retrying.untilOk(PATIENCE, () -> gateway.put("notes/one", "before"));
        String leader = gateway.replicas("notes/one").leader();
        List<String> followers =
                Stream.of("s0", "s1", "s2").filter(node -> !node.equals(leader)).toList();

        cluster.cut(NetworkCut.isolate("c0").butKeep(followers.toArray(String[]::new)));
        Retrying.untilOk(PATIENCE, () -> gateway.put("notes/one", "during"));

        assertThat(cluster.node(leader).client().get("notes/one").text()).isEqualTo("during");
    }
}
