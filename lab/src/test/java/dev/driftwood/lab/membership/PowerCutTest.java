package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PowerCutTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void killingEveryNodeAtOnceUnderLoadLosesNothingAndTheSameMembersStartAgain() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(4, 0));
        var operator = new Operator(cluster.node("s0"));
        ClusterStatus before = operator.awaitSettledOn("s0", "s1", "s2", "s3");

        try (var writers = new Writers(cluster)) {
            for (int cut = 0; cut < 2; cut++) {
                writers.awaitMore(60);
                cluster.killAll();
                cluster.start();
            }
            writers.awaitMore(20);

            writers.assertNothingSavedIsLost(cluster.node("s3").client());
        }
        assertThat(operator.awaitSettledOn("s0", "s1", "s2", "s3"))
                .as("nothing moved, and nobody rejoined")
                .isEqualTo(before);
    }

    /** It takes six storage nodes, so that those who return still find most of the witnesses of their disks. */
    @Test
    void nodesStartAndServeWhileTheMapHasNoMajority() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(6, 0).withRacks(3));
        ClusterStatus before = new Operator(cluster.node("s0")).awaitSettledOn("s0", "s1", "s2", "s3", "s4", "s5");
        assertThat(before.mapGroup()).hasSize(3);
        List<String> away = before.mapGroup().subList(0, 2);
        List<LabNode> back = cluster.nodes().stream()
                .filter(node -> !away.contains(node.name()))
                .toList();
        DriftwoodClient client = back.getFirst().client();
        String object = IntStream.range(0, 1000)
                .mapToObj(i -> "photos/" + i)
                .filter(name -> !client.replicas(name).nodes().containsAll(away))
                .findFirst()
                .orElseThrow();
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("photos"));
        Retrying.untilOk(Operator.PATIENCE, () -> client.put(object, "before"));

        cluster.killAll();
        back.forEach(LabNode::start);

        assertThat(Retrying.untilOk(Operator.PATIENCE, () -> client.get(object)).text())
                .isEqualTo("before");
        Retrying.untilOk(Operator.PATIENCE, () -> client.put(object, "after"));
        assertThat(new Operator(back.getLast()).status().settled()).isFalse();
    }
}
