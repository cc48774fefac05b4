package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.InvocationReply.Hop;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One function over twelve objects, under each policy, starting from a node that holds none of them. */
class PoliciesTest {
    private static final int OBJECTS = 12;

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.on(
                LAB.start(ClusterSpec.of(4, 1).withSetting("store.cache", "0").withSetting("reuse", "off")));
        cluster.deployGuest("tour", "tour");
        for (int i = 0; i < OBJECTS; i++) {
            cluster.putSource("test/stop-" + i, "A");
        }
    }

    @Test
    void shipReadsEachObjectAtAHolderAndMovesOnceForIt() {
        assertThat(readsUnder("ship"))
                .hasSize(OBJECTS)
                .allSatisfy(read -> assertThat(read.node()).isIn(holders(read.key())));
    }

    @Test
    void shipMovesAFunctionAtAWriteToo() {
        use("ship");

        InvocationReply reply = invoke("write", "append", Map.of("key", "test/far-log", "line", "once"));

        Hop write = reply.trace().getFirst();
        assertThat(write.effect()).isEqualTo("write");
        assertThat(write.placement()).isEqualTo("ship");
        assertThat(write.node()).isIn(holders("test/far-log"));
        assertThat(cluster.text("test/far-log")).isEqualTo("once\n");
    }

    @Test
    void pullNeverMoves() {
        assertThat(readsUnder("pull"))
                .hasSize(OBJECTS)
                .allMatch(read -> read.node().equals("c0") && read.placement().equals("pull"));
    }

    @Test
    void routeMovesToTheFirstObjectAndStaysThere() {
        List<Hop> reads = readsUnder("route");

        assertThat(reads.getFirst().node()).isIn(holders("test/stop-0"));
        assertThat(reads).extracting(Hop::node).containsOnly(reads.getFirst().node());
    }

    @Test
    void adaptiveMovesAtMostOnceForEachObject() {
        assertThat(readsUnder("adaptive"))
                .filteredOn(read -> read.placement().equals("ship"))
                .isNotEmpty()
                .extracting(Hop::key)
                .doesNotHaveDuplicates();
    }

    private static List<Hop> readsUnder(String policy) {
        use(policy);
        InvocationReply reply = invoke(policy, "tour", Map.of("prefix", "test/stop", "output", "test/sum-" + policy));
        assertThat(reply.result()).isEqualTo(Integer.toString(OBJECTS * 'A'));
        return reply.trace().stream().filter(hop -> hop.effect().equals("read")).toList();
    }

    private static void use(String policy) {
        for (LabNode node : cluster.nodes().nodes()) {
            node.client()
                    .send("PUT", "/v1/node/placement", BodyPublishers.ofString(policy))
                    .orThrow();
        }
    }

    private static InvocationReply invoke(String id, String function, Object arguments) {
        return cluster.invoke(cluster.nodes().node("c0"), id, function, arguments);
    }

    private static List<String> holders(String key) {
        return cluster.client().replicas(key).nodes();
    }
}
