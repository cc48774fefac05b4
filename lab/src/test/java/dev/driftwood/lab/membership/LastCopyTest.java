package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.net.identity.Identity;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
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

    /** No group has a voter left, not even the map's. Only s1 and s2 have the second write. */
    @Test
    void aClusterWhoseNodesHaveAllRetiredIsRevivedFromTheNewestCopies() throws IOException {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0).withSetting("cluster.shards", "4"));
        List<LabNode> nodes = Stream.of("s0", "s1", "s2").map(cluster::node).toList();
        var client = cluster.node("s1").client();
        byte[] content = Writers.randomBytes(1, 1 << 20);
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("last"));
        Retrying.untilOk(Operator.PATIENCE, () -> client.put("last/first", content));
        nodes.getFirst().kill();
        Retrying.untilOk(Operator.PATIENCE, () -> client.put("last/second", content));
        nodes.forEach(LabNode::kill);
        for (LabNode node : nodes) {
            Identity.open(node.dataDir(), node.name()).retire("a test says so");
            node.start();
        }
        nodes.forEach(LabNode::awaitListening);

        // Its reply may be too late, and a repeat is refused once the old members are forgotten.
        await().atMost(Operator.PATIENCE)
                .until(() -> client.send("POST", "/v1/nodes/s0,s1,s2/gone"), reply -> !reply.worthRetrying());

        new Operator(cluster.node("s1")).awaitSettledOn("s0", "s1", "s2");
        Retrying.untilOk(Operator.PATIENCE, () -> client.put("last/after", content));
        cluster.node("s2").kill();
        for (String object : List.of("last/first", "last/second", "last/after")) {
            assertThat(Retrying.untilOk(Operator.PATIENCE, () -> client.get(object))
                            .body())
                    .isEqualTo(content);
        }
    }
}
