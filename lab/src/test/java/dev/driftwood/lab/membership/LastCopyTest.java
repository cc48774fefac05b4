package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LastCopyTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** With s2 away, every write is on s0. The map's group loses its majority too. */
    @Test
    void aClusterThatLosesTwoOfThreeDisksIsRevivedFromTheThird() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0).withSetting("cluster.shards", "4"));
        var client = cluster.node("s0").client();
        var operator = new Operator(cluster.node("s0"));
        byte[] content = Writers.randomBytes(1, 1 << 20);
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("last"));
        cluster.node("s2").kill();
        Retrying.untilOk(Operator.PATIENCE, () -> client.put("last/before", content));
        cluster.node("s1").kill();
        List<LabNode> emptied = List.of(cluster.node("s1"), cluster.node("s2"));
        emptied.forEach(LabNode::wipe);
        emptied.forEach(LabNode::start);

        assertThat(client.send("POST", "/v1/nodes/s1,s2/gone").orThrow().text()).contains("map", "shard-");

        Retrying.untilOk(Operator.PATIENCE, () -> client.put("last/after", content));
        emptied.forEach(LabNode::awaitReady);
        operator.awaitSettledOn("s0", "s1", "s2");
        cluster.node("s0").kill();
        for (String object : List.of("last/before", "last/after")) {
            assertThat(Retrying.untilOk(
                                    Operator.PATIENCE,
                                    () -> emptied.getFirst().client().get(object))
                            .body())
                    .isEqualTo(content);
        }
    }
}
