package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class GrowthTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aClusterOfOneGrowsToFourUnderLoadAndOutlivesItsFounder() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 0).withRacks(4).withSetting("cluster.lost_after", "8s"));
        LabNode founder = cluster.node("s0");

        try (var writers = new Writers(cluster)) {
            writers.awaitMore(30);
            for (int i = 0; i < 3; i++) {
                cluster.addNode(Role.STORAGE).start();
            }
            var operator = new Operator(cluster.start().node("s1"));
            ClusterStatus grown = operator.awaitSettledOn("s0", "s1", "s2", "s3");
            assertThat(grown.shards()).as("the founder's four have split twice").isEqualTo(16);
            assertThat(grown.nodes()).allMatch(node -> node.leaders() == 4);

            founder.pause();
            operator.awaitStatus(
                    "the founder is replaced and forgotten",
                    now -> Operator.statesOf("s0", now).isEmpty());
            operator.awaitSettledOn("s1", "s2", "s3");
            writers.awaitMore(10);

            founder.resume();
            await().atMost(Operator.PATIENCE).until(() -> founder.log().contains("will join again as a new member"));
            ClusterStatus rejoined = operator.awaitSettledOn("s0", "s1", "s2", "s3");

            assertThat(Operator.ids(rejoined))
                    .doesNotContain(Operator.ids(grown).getFirst());
            writers.assertNothingSavedIsLost(founder.awaitReady().client());
        }
    }
}
