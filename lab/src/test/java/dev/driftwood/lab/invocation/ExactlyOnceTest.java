package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.invocation.Tripwire.Step;
import dev.driftwood.replication.map.KeyHash;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
        cluster.deployGuest("two_writes", "two_writes");
    }

    @BeforeEach
    void bringEveryNodeBack() {
        cluster.nodes().start();
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"AFTER_OPENING_A_RENDITION", "BETWEEN_STAGING_AND_DECISION", "BETWEEN_DECISION_AND_APPLYING"})
    void anAppendAppearsOnceWhereverItsNodeDies(Step step) throws InterruptedException {
        String key = "test/killed-" + step.name();
        String id = idAwayFrom(key);

        killAt(step, () -> cluster.sendAndLeave(node("s0"), id, "append", Map.of("key", key, "line", "once")));

        assertWroteOnce(cluster.awaitEnd(id), key);
    }

    @ParameterizedTest
    @EnumSource(names = {"BETWEEN_STAGING_AND_DECISION", "BETWEEN_DECISION_AND_APPLYING", "BEFORE_THE_OUTCOME"})
    void twoAppendsAppearOnceWhereverTheirNodeDies(Step step) throws InterruptedException {
        String first = "test/two-" + step.name();
        String id = idAwayFrom(first);

        killAt(step, () -> sendTwoWrites(id, first));

        assertWroteOnce(cluster.awaitEnd(id), first, first + "-second");
    }

    @ParameterizedTest
    @EnumSource(names = {"BETWEEN_STAGING_AND_DECISION", "BETWEEN_DECISION_AND_APPLYING"})
    void whileACommitStandsStillReadersSeeAllOfItOrNone(Step step) throws InterruptedException {
        String first = "test/still-" + step.name();
        String id = idAwayFrom(first);
        int status = step == Step.BETWEEN_STAGING_AND_DECISION ? 404 : 200;

        try (var tripwire = new Tripwire(cluster.nodes(), step)) {
            sendTwoWrites(id, first);
            var _ = tripwire.awaitStop();
            for (LabNode reader : cluster.nodes().nodes()) {
                assertThat(reader.client().get(first).status()).isEqualTo(status);
                assertThat(reader.client().get(first + "-second").status()).isEqualTo(status);
            }
        }

        assertWroteOnce(cluster.awaitEnd(id), first, first + "-second");
    }

    @ParameterizedTest
    @EnumSource(names = {"BEFORE_THE_PLAN", "BETWEEN_PLAN_AND_WRITE"})
    void aClientThatWaitsIsAnsweredThoughTheAttemptThatStartedEarlyDies(Step step) throws Exception {
        String prefix = "test/early-" + step.name();
        String id = idAwayFrom(prefix + "-old");
        Map<String, String> arguments = relayOfAnOldSource(prefix);
        var reply = new FutureTask<>(() -> cluster.invoke(node("c0"), id, "relay", arguments));

        LabNode killed = killAt(step, () -> Thread.startVirtualThread(reply));

        assertThat(killed).as("it has travelled").isNotEqualTo(node("c0"));
        assertWroteOnce(reply.get(), prefix + "-old");
    }

    @Test
    void aWaitingClientIsAnsweredOnceItsWriteIsMadeAndNobodyThenCallsItPending() throws Exception {
        String key = "test/answered";
        String id = idAwayFrom(key);
        Map<String, String> arguments = new TreeMap<>(Map.of("key", key, "line", "once"));
        InvocationReply answer;
        List<FutureTask<InvocationReply>> later = List.of(
                new FutureTask<>(() -> node("s1").client().find(id)),
                new FutureTask<>(() -> node("s1").client().submitAs(id, "append", arguments)));

        try (var tripwire = new Tripwire(cluster.nodes(), Step.BEFORE_THE_OUTCOME)) {
            answer = cluster.invoke(node("c0"), id, "append", arguments);
            var _ = tripwire.awaitStop();
            later.forEach(Thread::startVirtualThread);
            for (FutureTask<InvocationReply> reply : later) {
                assertThat(reply.get().status()).isGreaterThanOrEqualTo(500);
                assertThat(reply.get().json().path("state").asText()).isNotIn("pending", "refused");
            }
        }

        assertWroteOnce(answer, key);
        cluster.assertEveryNodeSays(answer);
    }

    @Test
    void anInvocationOutlivesItsClientItsGatewayItsNodeAndItsHomesLeader() throws InterruptedException {
        String id = idAwayFrom("test/orphan-old");
        Map<String, String> arguments = relayOfAnOldSource("test/orphan");

        try (var tripwire = new Tripwire(cluster.nodes(), Step.BEFORE_THE_OUTCOME)) {
            cluster.sendAndLeave(node("c0"), id, "relay", arguments);
            assertThat(tripwire.awaitStop()).as("it has travelled").isNotEqualTo(node("c0"));
            cluster.nodes().killAll();
        }
        Parallel.forEach(List.of("s0", "s1", "s2"), name -> node(name).start().awaitReady());

        assertWroteOnce(cluster.awaitEnd(id), "test/orphan-old");
    }

    /** Until the first run's write has applied, a retry is a fresh run. From then on there is none. */
    @ParameterizedTest
    @CsvSource({"BETWEEN_PLAN_AND_WRITE, new, old", "BEFORE_THE_OUTCOME, old, new"})
    void onlyOneRunWritesThoughTheSourceIsOverwritten(Step step, String written, String notWritten)
            throws InterruptedException {
        String prefix = "test/overwritten-" + step.name();
        String id = idAwayFrom(prefix + "-old");
        Map<String, String> arguments = relayOfAnOldSource(prefix);

        try (var tripwire = new Tripwire(cluster.nodes(), step)) {
            cluster.sendAndLeave(node("c0"), id, "relay", arguments);
            LabNode stopped = tripwire.awaitStop();
            tripwire.disarm();
            cluster.putSource(prefix, "new");
            stopped.kill();
        }

        InvocationReply ended = cluster.awaitEnd(id);
        assertThat(ended.result()).isEqualTo(written);
        assertWroteOnce(ended, prefix + "-" + written);
        assertThat(cluster.client().get(prefix + "-" + notWritten).status()).isEqualTo(404);
    }

    @ParameterizedTest
    @EnumSource(names = {"BEFORE_THE_PLAN", "BETWEEN_PLAN_AND_WRITE"})
    void anAttemptThatWakesAfterTheEndWritesNothing(Step step) throws InterruptedException {
        String prefix = "test/paused-" + step.name();
        String id = idAwayFrom(prefix + "-old");
        Map<String, String> arguments = relayOfAnOldSource(prefix);

        LabNode sleeper;
        InvocationReply ended;
        try (var tripwire = new Tripwire(cluster.nodes(), step)) {
            cluster.sendAndLeave(node("c0"), id, "relay", arguments);
            sleeper = tripwire.awaitStop();
            tripwire.disarm();
            cluster.putSource(prefix, "new");
            sleeper.pause();
            ended = cluster.awaitEnd(id);
            // Later writes from every home carry marks that make the shard forget this invocation's write.
            appendMany("later-" + step.name(), prefix + "-old-later", node("c0"));
            sleeper.resume();
        }
        await().atMost(TestCluster.PATIENCE)
                .until(() -> sleeper.client().send("GET", "/metrics").text().contains("driftwood_attempts 0"));

        assertThat(ended.result()).isEqualTo("new");
        assertWroteOnce(ended, prefix + "-new");
        assertThat(cluster.client().get(prefix + "-old").status()).isEqualTo(404);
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

    private static LabNode killAt(Step step, Runnable send) throws InterruptedException {
        try (var tripwire = new Tripwire(cluster.nodes(), step)) {
            send.run();
            LabNode stopped = tripwire.awaitStop();
            tripwire.disarm();
            stopped.kill();
            return stopped;
        }
    }

    /** A key in its home's own shard would be written in the entry that ends the invocation, with no steps between. */
    private static String idAwayFrom(String key) {
        return UUID.randomUUID() + "@"
                + HexFormat.of().toHexDigits(KeyHash.of(key).value() ^ Long.MIN_VALUE);
    }

    /** The source's key is the prefix itself. */
    private static Map<String, String> relayOfAnOldSource(String prefix) {
        cluster.putSource(prefix, "old");
        return Map.of("source", prefix, "prefix", prefix);
    }

    private static void sendTwoWrites(String id, String first) {
        cluster.sendAndLeave(node("s0"), id, "two_writes", Map.of("first", first, "second", first + "-second"));
    }

    private static void assertWroteOnce(InvocationReply ended, String... keys) {
        assertThat(ended.state()).isEqualTo("succeeded");
        assertThat(ended.writes()).extracting(InvocationReply.Write::key).containsExactly(keys);
        assertThat(keys).extracting(cluster::text).containsOnly("once\n");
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
