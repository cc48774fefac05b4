package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.InvocationReply;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.invocation.Tripwire.Step;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real nodes, killed or paused at each step of the protocol. */
class ExactlyOnceTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.on(
                Tripwire.allowIn(LAB.create(ClusterSpec.of(3, 1))).start());
        cluster.deployGuest("relay", "relay");
    }

    @BeforeEach
    void bringEveryNodeBack() {
        cluster.nodes().start();
    }

    @ParameterizedTest
    @EnumSource
    void anAppendAppearsOnceWhereverItsNodeDies(Step step) throws InterruptedException {
        String id = "killed-" + step.name().toLowerCase(Locale.ROOT);
        try (var tripwire = new Tripwire(cluster.nodes(), step)) {
            cluster.sendAndLeave(node("s0"), id, "append", Map.of("key", "test/" + id, "line", "once"));
            LabNode stopped = tripwire.awaitStop();
            tripwire.disarm();
            stopped.kill();
        }

        InvocationReply ended = cluster.awaitEnd(id);
        assertThat(ended.state()).isEqualTo("succeeded");
        assertThat(ended.writes()).extracting(InvocationReply.Write::key).containsExactly("test/" + id);
        assertThat(cluster.text("test/" + id)).isEqualTo("once\n");
    }

    @ParameterizedTest
    @EnumSource(names = {"BEFORE_THE_FIRST_STEP", "BETWEEN_INTENT_AND_WRITE"})
    void aClientThatWaitsIsAnsweredThoughTheAttemptThatStartedEarlyDies(Step step) throws Exception {
        String id = "early-" + step.name();
        String source = "test/source-" + id;
        cluster.putSource(source, "old");
        var reply = new FutureTask<>(
                () -> cluster.invoke(node("c0"), id, "relay", Map.of("source", source, "prefix", "test/" + id)));
        try (var tripwire = new Tripwire(cluster.nodes(), step)) {
            Thread.startVirtualThread(reply);
            LabNode stopped = tripwire.awaitStop();
            assertThat(stopped).as("it has travelled").isNotEqualTo(node("c0"));
            tripwire.disarm();
            stopped.kill();
        }

        assertThat(reply.get().state()).isEqualTo("succeeded");
        assertThat(cluster.text("test/" + id + "-old")).isEqualTo("once\n");
    }

    @Test
    void anInvocationOutlivesItsClientItsGatewayItsNodeAndItsHomesLeader() throws InterruptedException {
        String id = "test/orphan";
        cluster.putSource("test/orphan-source", "old");
        try (var tripwire = new Tripwire(cluster.nodes(), Step.BETWEEN_WRITE_AND_RESUME)) {
            cluster.sendAndLeave(node("c0"), id, "relay", Map.of("source", "test/orphan-source", "prefix", id));
            assertThat(tripwire.awaitStop()).as("it has travelled").isNotEqualTo(node("c0"));
            cluster.nodes().killAll();
        }
        Parallel.forEach(List.of("s0", "s1", "s2"), name -> node(name).start().awaitReady());

        assertThat(cluster.awaitEnd(id).state()).isEqualTo("succeeded");
        assertThat(cluster.text(id + "-old")).isEqualTo("once\n");
    }

    @ParameterizedTest
    @EnumSource(names = {"BETWEEN_INTENT_AND_WRITE", "BETWEEN_WRITE_AND_RESUME"})
    void aRetryReadsWhatTheFirstAttemptReadThoughTheSourceIsOverwritten(Step step) throws InterruptedException {
        String id = "overwritten-" + step.name();
        String source = "test/source-" + id;
        cluster.putSource(source, "old");
        try (var tripwire = new Tripwire(cluster.nodes(), step)) {
            cluster.sendAndLeave(node("c0"), id, "relay", Map.of("source", source, "prefix", "test/" + id));
            LabNode stopped = tripwire.awaitStop();
            tripwire.disarm();
            cluster.putSource(source, "new");
            stopped.kill();
        }

        InvocationReply ended = cluster.awaitEnd(id);
        assertThat(ended.result()).isEqualTo("old");
        assertThat(ended.json().path("attempts").asInt()).isGreaterThan(1);
        assertThat(cluster.text("test/" + id + "-old")).isEqualTo("once\n");
        assertThat(cluster.client().get("test/" + id + "-new").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @EnumSource(names = {"BEFORE_THE_INTENT", "BETWEEN_INTENT_AND_WRITE"})
    void anAttemptThatWakesAfterTheEndWritesNothing(Step step) throws InterruptedException {
        String id = "paused-" + step.name();
        String source = "test/source-" + id;
        cluster.putSource(source, "old");
        LabNode sleeper;
        InvocationReply ended;
        try (var tripwire = new Tripwire(cluster.nodes(), step)) {
            cluster.sendAndLeave(node("c0"), id, "relay", Map.of("source", source, "prefix", "test/" + id));
            sleeper = tripwire.awaitStop();
            tripwire.disarm();
            cluster.putSource(source, "new");
            sleeper.pause();
            ended = cluster.awaitEnd(id);
            // Later writes from every home carry marks that make the shard forget this invocation's write.
            appendMany("later-" + id, "test/" + id + "-old-later", node("c0"));
            sleeper.resume();
        }
        await().atMost(TestCluster.PATIENCE)
                .until(() -> sleeper.client().send("GET", "/metrics").text().contains("driftwood_attempts 0"));

        String written = step == Step.BEFORE_THE_INTENT ? "new" : "old";
        String notWritten = step == Step.BEFORE_THE_INTENT ? "old" : "new";
        assertThat(ended.result()).isEqualTo(written);
        assertThat(cluster.text("test/" + id + "-" + written)).isEqualTo("once\n");
        assertThat(cluster.client().get("test/" + id + "-" + notWritten).status())
                .isEqualTo(404);
        cluster.assertEveryNodeSays(ended);
    }

    @Test
    void sendsThroughTwoNodesAtOnceAreOneInvocation() {
        for (int round = 0; round < 25; round++) {
            String id = "twice-" + round;
            List<InvocationReply> replies = Parallel.map(
                    List.of(node("s1"), node("c0")),
                    2,
                    node -> cluster.invoke(node, id, "append", Map.of("key", "test/twice", "line", id)));
            assertThat(replies.get(0).json()).isEqualTo(replies.get(1).json());
        }

        assertThat(cluster.text("test/twice").lines())
                .isEqualTo(IntStream.range(0, 25).mapToObj(i -> "twice-" + i).toList());
    }

    private static void appendMany(String id, String key, LabNode through) {
        Parallel.forEach(
                IntStream.range(0, 100).boxed().toList(),
                i -> cluster.invoke(through, id + i, "append", Map.of("key", key + i, "line", "later")));
    }

    private static LabNode node(String name) {
        return cluster.nodes().node(name);
    }
}
