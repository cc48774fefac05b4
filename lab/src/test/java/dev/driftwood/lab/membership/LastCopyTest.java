package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.replication.map.MapCache;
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

    /** They keep their connections, and the survivor's map no longer has their addresses. */
    @Test
    void nodesThatWereGivenUpWhilePausedJoinAsNewMembers() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0));
        LabNode survivor = cluster.node("s0");
        List<LabNode> others = List.of(cluster.node("s1"), cluster.node("s2"));
        var client = survivor.client();
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("last"));
        Retrying.untilOk(Operator.PATIENCE, () -> client.put("last/key", "old"));
        new Operator(survivor).awaitSettledOn("s0", "s1", "s2");
        others.forEach(LabNode::pause);
        Retrying.untilOk(Operator.PATIENCE, () -> client.send("POST", "/v1/nodes/s1,s2/gone"));
        Retrying.untilOk(Operator.PATIENCE, () -> client.put("last/key", "new"));
        await().atMost(Operator.PATIENCE)
                .untilAsserted(() -> assertThat(survivor.log()).contains("Forgot s1", "Forgot s2"));

        others.forEach(LabNode::resume);

        for (LabNode node : others) {
            await().atMost(Operator.PATIENCE).until(() -> node.log().contains("given it up for good"));
            assertThat(Retrying.untilOk(Operator.PATIENCE, () -> node.client().get("last/key"))
                            .text())
                    .isEqualTo("new");
        }
    }

    /** The two that are given up have a later write and a later map. */
    @Test
    void disksThatWereGivenUpJoinAsNewMembersIfTheyTurnUp() throws IOException {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0));
        LabNode survivor = cluster.node("s0");
        List<LabNode> others = List.of(cluster.node("s1"), cluster.node("s2"));
        var client = survivor.client();
        byte[] content = Writers.randomBytes(1, 1 << 20);
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("last"));
        new Operator(survivor).awaitSettledOn("s0", "s1", "s2");
        survivor.kill();
        Retrying.untilOk(Operator.PATIENCE, () -> others.getFirst().client().put("last/lost", content));
        cluster.killAll();
        survivor.start().awaitListening();

        var plan = Retrying.untilOk(Operator.PATIENCE, () -> client.send("POST", "/v1/nodes/s1,s2/gone?dry_run=true"))
                .json();
        assertThat(plan.path("revived")).isEmpty();
        assertThat(plan.path("steps").findValuesAsText("node")).containsOnly("s0");
        assertThat(client.send("POST", "/v1/nodes/s1/gone").status())
                .as("while s2 is neither running nor named")
                .isEqualTo(503);
        client.send("POST", "/v1/nodes/s1,s2/gone").orThrow();
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("last"));
        Retrying.untilOk(Operator.PATIENCE, () -> client.put("last/after", content));
        others.forEach(LabNode::start);

        for (LabNode node : others) {
            await().atMost(Operator.PATIENCE).until(() -> node.log().contains("given it up for good"));
        }
        new Operator(survivor).awaitSettledOn("s0", "s1", "s2");
        assertThat(new MapCache(survivor.dataDir()).current().epoch())
                .as("the revived map's epoch")
                .isGreaterThan(Integer.MAX_VALUE);
        survivor.kill();
        var later = others.getLast().client();
        assertThat(Retrying.untilOk(Operator.PATIENCE, () -> later.get("last/after"))
                        .body())
                .isEqualTo(content);
        assertThat(later.get("last/lost").status()).isEqualTo(404);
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
        // A listing needs every shard. One that has never elected a leader has no copy, and the operator must name it.
        Retrying.untilOk(Operator.PATIENCE, () -> client.send("GET", "/last?list-type=2"));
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
