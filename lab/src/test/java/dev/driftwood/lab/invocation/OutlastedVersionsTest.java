package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.InvocationReply;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A shard is down for much longer than replaced versions are kept. The map's group keeps its majority. */
class OutlastedVersionsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration OUTAGE = Duration.ofSeconds(45);

    @Test
    void aSuspendedInvocationIsFinishedThoughWhatItReadWasReplacedMeanwhile() {
        var cluster = TestCluster.on(LAB.start(ClusterSpec.of(5, 0)
                .withSetting("store.keep_replaced", "12s")
                .withSetting("store.upload_life", "12s")));
        cluster.deployGuest("gated-copy", "gated_copy");
        String dead = "test/dead";
        List<String> victims = cluster.client().replicas(dead).nodes().subList(0, 2);
        LabNode survivor = cluster.nodes().nodes().stream()
                .filter(node -> !victims.contains(node.name()))
                .findFirst()
                .orElseThrow();
        DriftwoodClient client = survivor.client();
        // An id that looks like an object's name has its home where that object would be.
        List<String> alive = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "test/" + i)
                .filter(name -> !client.replicas(name).nodes().containsAll(victims))
                .limit(4)
                .toList();
        String id = alive.get(0);
        String source = alive.get(1);
        String first = alive.get(2);
        String gate = alive.get(3);
        cluster.putSource(source, "old\n");
        var warmUp = Map.of("source", source, "first", "test/warm", "gate", source, "second", "test/warm");
        cluster.invoke(survivor, "warm-up", "gated-copy", warmUp);

        victims.forEach(name -> cluster.nodes().node(name).kill());
        var arguments = Map.of("source", source, "first", first, "gate", gate, "second", dead);
        await().atMost(PATIENCE)
                .until(() -> client.submitAs(id, "gated-copy", arguments).status() == 202);
        await().atMost(PATIENCE).until(() -> client.get(first).ok());
        Retrying.untilOk(PATIENCE, () -> client.put(gate, ""));
        Retrying.untilOk(PATIENCE, () -> client.put(source, "new\n"));
        await().during(OUTAGE)
                .atMost(PATIENCE)
                .pollInterval(Duration.ofSeconds(1))
                .until(() -> !client.find(id).ended());
        victims.forEach(name -> cluster.nodes().node(name).start());

        InvocationReply finished = await().atMost(PATIENCE).until(() -> client.find(id), InvocationReply::ended);
        assertThat(finished.state()).as("%s", finished).isEqualTo("succeeded");
        assertThat(Retrying.untilOk(PATIENCE, () -> client.get(dead)).text()).isEqualTo("old\n");
    }
}
