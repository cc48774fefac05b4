package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two nodes of five are killed for longer than any invocation's time limit, which costs some shards their majority. */
class DeadShardTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void workForADeadShardIsRefusedOrFailsWithoutRerunsOrWritesAndCanBeSentAgainWhenTheShardReturns()
            throws IOException {
        var cluster = TestCluster.on(LAB.start(ClusterSpec.of(5, 0)));
        cluster.deployGuest("two-writes", "two_writes");
        cluster.deployGuest("gated-write", "gated_write");
        cluster.deployGuest("is-folder", "is_folder");
        List<String> victims = cluster.client().replicas("test/dead").nodes().subList(0, 2);
        LabNode survivor = cluster.nodes().nodes().stream()
                .filter(node -> !victims.contains(node.name()))
                .findFirst()
                .orElseThrow();
        NodeClient client = survivor.client();
        // An id that looks like an object's name has its home where that object would be.
        List<String> alive =
                names("test/", 14, name -> !client.replicas(name).nodes().containsAll(victims));
        String healthy = alive.getFirst();
        String inFolder = names(
                        alive.get(13) + "/",
                        1,
                        name -> !client.replicas(name).nodes().containsAll(victims))
                .getFirst();
        cluster.client().put(inFolder, "").orThrow();
        cluster.client().put("test/dead", "old\n").orThrow();
        cluster.invoke(survivor, alive.get(1), "two-writes", Map.of("first", healthy, "second", healthy));
        cluster.invoke(survivor, alive.get(2), "sample", Map.of("source", healthy, "offset", 0, "length", 1));

        victims.forEach(name -> cluster.nodes().node(name).kill());
        await().atMost(PATIENCE).until(() -> {
            var _ = client.invokeAs(alive.get(2), "sample", Map.of("source", healthy, "offset", 0, "length", 1));
            return TestCluster.metric(client, "driftwood_shards_unreachable") > 0;
        });
        InvocationReply between = submitGated(client, alive.get(3), healthy, alive.get(8));
        InvocationReply unwritten = submitGated(client, alive.get(4), "", alive.get(9));

        List<InvocationReply> refused = List.of(
                client.invokeAs("test/dead", "append", Map.of("key", healthy, "line", "never")),
                client.invokeAs(alive.get(5), "append", Map.of("key", "test/dead", "line", "never")),
                client.submitAs(alive.get(10), "append", Map.of("key", "test/dead", "line", "never")),
                client.invokeAs(alive.get(11), "two-writes", Map.of("first", alive.get(11), "second", "test/dead")),
                client.invokeAs(alive.get(12), "is-folder", Map.of("path", "/" + alive.get(12))),
                client.invokeAs(alive.get(6), "sample", Map.of("source", "test/dead", "offset", 0, "length", 1)));
        assertThat(refused).allSatisfy(reply -> {
            assertThat(reply.status()).as("%s", reply).isEqualTo(503);
            assertThat(reply.state()).isEqualTo("refused");
        });
        assertThat(cluster.invoke(survivor, alive.get(7), "append", Map.of("key", healthy, "line", "bystander"))
                        .state())
                .isEqualTo("succeeded");

        assertThat(client.get(alive.get(11)).status()).isEqualTo(404);
        InvocationReply isFolder =
                cluster.invoke(survivor, alive.get(13), "is-folder", Map.of("path", "/" + alive.get(13)));
        assertThat(isFolder.json().path("result").asText()).as("%s", isFolder).isEqualTo("true");

        for (InvocationReply accepted : List.of(between, unwritten)) {
            InvocationReply failed =
                    await().atMost(PATIENCE).until(() -> client.find(accepted.id()), InvocationReply::ended);
            assertThat(failed.errorCode()).as("%s", failed).isEqualTo("timed_out");
            assertThat(failed.errorMessage()).contains("test/dead");
            assertThat(failed.json().path("attempts").asInt()).isOne();
            assertThat(failed.writes()).isEmpty();
        }
        assertThat(client.get(healthy).text()).isEqualTo("once\nonce\nbystander\n");

        victims.forEach(name -> cluster.nodes().node(name).start());
        assertThat(cluster.text("test/dead")).isEqualTo("old\n");
        var again = Map.of("first", healthy, "gate", alive.get(8), "second", "test/dead");
        InvocationReply finished = cluster.invoke(survivor, "again", "gated-write", again);

        assertThat(finished.state()).as("%s", finished).isEqualTo("succeeded");
        assertThat(finished.writes()).extracting(InvocationReply.Write::key).containsExactly(healthy, "test/dead");
        assertThat(cluster.text(healthy)).isEqualTo("once\nonce\nbystander\nonce\n");
        assertThat(Retrying.untilOk(PATIENCE, () -> client.get("test/dead")).text())
                .isEqualTo("old\nonce\n");
    }

    /** Has a call accepted that will write to the dead shard. */
    private static InvocationReply submitGated(NodeClient client, String id, String first, String gate) {
        var arguments = Map.of("first", first, "gate", gate, "second", "test/dead");
        InvocationReply accepted = await().atMost(PATIENCE)
                .until(() -> client.submitAs(id, "gated-write", arguments), reply -> reply.status() == 202);
        Retrying.untilOk(PATIENCE, () -> client.put(gate, ""));
        return accepted;
    }

    private static List<String> names(String prefix, int count, Predicate<String> fits) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(fits)
                .limit(count)
                .toList();
    }
}
