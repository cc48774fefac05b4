package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.InvocationReply.Hop;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ForkOnAClusterTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int OBJECTS = 12;
    private static final long ENDLESS = 1L << 49;
    private static final String LABELS = String.join(
            "", IntStream.range(0, OBJECTS).mapToObj("%03d"::formatted).toList());

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.on(
                LAB.start(ClusterSpec.of(4, 1).withSetting("placement", "ship").withSetting("reuse", "off")));
        cluster.deployGuest("survey", "survey");
        IntStream.range(0, OBJECTS).forEach(i -> cluster.putSource("test/item-" + i, "%03d".formatted(i)));
    }

    @Test
    void eachTaskGoesToItsOwnDataAndTheResultsComeInOrder() {
        InvocationReply reply = survey("plain", OBJECTS, 0, 0);

        assertThat(reply.result()).isEqualTo(LABELS);
        assertThat(cluster.text("test/plain")).isEqualTo(LABELS);
        List<Hop> reads = reply.trace().stream()
                .filter(hop -> hop.effect().equals("read"))
                .toList();
        assertThat(reads)
                .extracting(Hop::task)
                .containsExactlyElementsOf(
                        IntStream.rangeClosed(1, OBJECTS).boxed().toList());
        assertThat(reads).allMatch(hop -> hop.key().equals("test/item-" + (hop.task() - 1)));
        assertThat(reads).anyMatch(hop -> hop.placement().equals("ship"));
    }

    @Test
    void aMissingObjectInOneTaskFailsTheInvocationBeforeItWrites() {
        InvocationReply reply = survey("missing", OBJECTS + 1, 0, 0);

        assertThat(reply.status()).isEqualTo(422);
        assertThat(reply.errorMessage()).contains("test/item-" + OBJECTS);
        assertThat(reply.writes()).isEmpty();
    }

    @Test
    void oneTaskMayUseMoreThanItsShareOfTheCpuLimitButAllTogetherMayNotPassIt() {
        var module = BodyPublishers.ofByteArray(cluster.compileGuest("survey"));
        Retrying.untilOk(
                TestCluster.PATIENCE, () -> cluster.client().send("PUT", "/v1/functions/brief?cpu_ms=2000", module));
        Duration ofABillion = survey("gauge", 1, 1_000_000_000, 0).guestCpu();
        long roundsInHalfASecond = 1_000_000_000L * 500 / Math.max(1, ofABillion.toMillis());

        assertThat(invoke("brief", "uneven", OBJECTS, roundsInHalfASecond, 0).result())
                .isEqualTo(LABELS);
        assertThat(invoke("brief", "endless", OBJECTS, 0, ENDLESS).errorCode()).isEqualTo("cpu_limit");
    }

    @Test
    void aTaskThatIsLostWithItsNodeIsRunAgain() {
        Duration ofABillion = survey("gauge-again", 1, 1_000_000_000, 0).guestCpu();
        long roundsInThreeSeconds = 1_000_000_000L * 3000 / Math.max(1, ofABillion.toMillis());
        var reply = CompletableFuture.supplyAsync(() -> survey("lost", 2, roundsInThreeSeconds, 0));
        LabNode busy = await().atMost(TestCluster.PATIENCE)
                .until(ForkOnAClusterTest::busyHolders, nodes -> nodes.size() == 1)
                .getFirst();

        busy.kill();

        assertThat(reply.join().result()).isEqualTo("000001");
        assertThat(cluster.text("test/lost")).isEqualTo("000001");
        busy.start().awaitReady();
    }

    private static List<LabNode> busyHolders() {
        return cluster.nodes().nodes().stream()
                .filter(node ->
                        node.name().startsWith("s") && TestCluster.metric(node.client(), "driftwood_attempts") > 0)
                .toList();
    }

    private static InvocationReply survey(String id, int count, long rounds, long allRounds) {
        return invoke("survey", id, count, rounds, allRounds);
    }

    private static InvocationReply invoke(String function, String id, int count, long rounds, long allRounds) {
        var arguments = Map.of(
                "prefix", "test/item-", "log", "test/" + id, "count", count, "rounds", rounds, "all_rounds", allRounds);
        return cluster.invoke(cluster.nodes().node("c0"), id, function, arguments);
    }
}
