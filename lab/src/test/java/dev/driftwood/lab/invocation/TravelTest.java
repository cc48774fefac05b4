package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.InvocationReply.Hop;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Functions that move between real nodes, and what they see when they arrive. */
class TravelTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(4, 1)));
        cluster.deployGuest("relay", "relay");
        cluster.deployGuest("echo", "echo");
        cluster.deployGuest("own_writes", "own_writes");
        cluster.deployGuest("numbered_append", "numbered_append");
    }

    @Test
    void aFunctionResumesAtAHolderOfWhatItReads() {
        cluster.putSource("test/far", "far");
        var arguments = Map.of("source", "test/far", "prefix", "test/travelled");

        InvocationReply reply = cluster.invoke(cluster.nodes().node("c0"), "travel", "relay", arguments);

        Hop read = reply.trace().stream()
                .filter(hop -> hop.effect().equals("read"))
                .findFirst()
                .orElseThrow();
        assertThat(read.placement()).isEqualTo("ship");
        assertThat(read.node()).isIn(cluster.client().replicas("test/far").nodes());
        assertThat(read.continuationBytes()).isBetween(1L, 64L << 10);
        assertThat(reply.trace()).extracting(Hop::effect).containsExactly("open", "read", "write");
    }

    @Test
    void aFunctionReadsItsOwnWriteAfterMoving() {
        cluster.putSource("test/elsewhere", "far");
        for (String letter : List.of("a", "b", "c")) {
            var arguments = Map.of("prefix", "test/echo", "letter", letter, "far", "test/elsewhere");

            InvocationReply reply = cluster.invoke(cluster.nodes().node("c0"), "echo-" + letter, "echo", arguments);

            assertThat(reply.result()).isEqualTo(letter.repeat(6));
            assertThat(reply.trace())
                    .anyMatch(hop ->
                            hop.effect().equals("read") && hop.placement().equals("ship"));
        }
    }

    @Test
    void noReplicaShowsAnOldVersionOnceAnOverwriteIsAcknowledged() {
        var arguments = Map.of("source", "test/changing", "prefix", "test/seen");
        cluster.putSource("test/changing", "old");
        var replicas = cluster.client().replicas("test/changing").nodes();
        int round = 100;
        for (String name : replicas) {
            LabNode laggard = cluster.nodes().node(name);
            String label = Integer.toString(round++);
            laggard.pause();
            cluster.putSource("test/changing", label);
            laggard.resume();

            assertThat(cluster.invoke(laggard, "fresh-" + label, "relay", arguments)
                            .result())
                    .isEqualTo(label);
        }
    }

    @Test
    void everyNodeRunsTheNewVersionOnceADeploymentHasReturned() throws IOException {
        cluster.putSource("test/versioned", "one");
        var arguments = Map.of("source", "test/versioned", "prefix", "test/version", "letter", "z");
        cluster.deployGuest("versioned", "relay");
        for (LabNode node : cluster.nodes().nodes()) {
            assertThat(cluster.invoke(node, "before-" + node.name(), "versioned", arguments)
                            .result())
                    .isEqualTo("one");
        }

        cluster.deployGuest("versioned", "echo");

        for (LabNode node : cluster.nodes().nodes()) {
            assertThat(cluster.invoke(node, "after-" + node.name(), "versioned", arguments)
                            .result())
                    .isEqualTo("zzzzzz");
            assertThat(cluster.invoke(node, "before-" + node.name(), "versioned", arguments)
                            .result())
                    .isEqualTo("one");
        }
    }

    @Test
    void aFunctionsOwnFailureIsFinalAndNotRetried() {
        var arguments = Map.of("source", "test/absent", "prefix", "test/never");

        InvocationReply reply = cluster.invoke(cluster.nodes().node("s0"), "absent", "relay", arguments);

        assertThat(reply.status()).isEqualTo(422);
        assertThat(reply.errorMessage()).contains("test/absent");
        assertThat(reply.writes()).isEmpty();
        assertThat(reply.json().path("attempts").asInt()).isOne();
    }

    @Test
    void aFunctionCannotReachTheSystemsOwnObjects() {
        LabNode node = cluster.nodes().node("s0");

        var read =
                cluster.invoke(node, "spy", "relay", Map.of("source", "_system/functions/relay", "prefix", "test/spy"));
        var write = cluster.invoke(node, "vandal", "append", Map.of("key", "_system/functions/relay", "line", "x"));

        assertThat(read.errorCode()).isEqualTo("not_found");
        assertThat(write.status()).isEqualTo(422);
        assertThat(write.writes()).isEmpty();
    }

    @Test
    void largeWritesDoNotTravelButAreReadBackOnOtherNodesAndByTasks() {
        cluster.putSource("test/beyond", "far");
        cluster.client().put("test/grown", "head").orThrow();
        var arguments = Map.of("key", "test/grown", "copy", "test/copy", "far", "test/beyond");

        InvocationReply reply = cluster.invoke(cluster.nodes().node("c0"), "own-writes", "own_writes", arguments);

        assertThat(reply.writes())
                .as("%s", reply)
                .extracting(InvocationReply.Write::key)
                .containsExactly("test/copy", "test/grown");
        assertThat(reply.trace())
                .filteredOn(hop -> hop.key().equals("test/beyond"))
                .allMatch(hop -> hop.continuationBytes() < 256 << 10);
        assertThat(cluster.text("test/grown")).startsWith("head").endsWith("tail");
    }

    /** Every eighth fails, so that those behind it were told what does not come true. In the second log, some read it back too. */
    @Test
    void manyThatAppendToOneLogAreAllToldTheTruth() {
        appendTogether("end");
        appendTogether("read");
    }

    private static void appendTogether(String then) {
        List<Integer> callers = IntStream.range(0, 48).boxed().toList();
        List<InvocationReply> replies = Parallel.map(
                callers,
                callers.size(),
                i -> cluster.invoke(
                        cluster.nodes().nodes().get(i % 5),
                        then + "-" + i,
                        "numbered_append",
                        Map.of(
                                "log",
                                "test/log-" + then,
                                "line",
                                "<" + i + ">",
                                "output",
                                "test/" + then + "-" + i,
                                "then",
                                i % 8 == 3 ? then : i % 8 == 7 ? "fail" : "end")));

        String log = cluster.text("test/log-" + then);
        var sizesByVersion = new TreeMap<Long, Integer>();
        for (int i : callers) {
            InvocationReply reply = replies.get(i);
            if (i % 8 == 7) {
                assertThat(reply.errorCode()).isEqualTo("as_asked");
                assertThat(log).doesNotContain("<" + i + ">");
                continue;
            }
            assertThat(reply.succeeded()).as("%s", reply).isTrue();
            String[] told = reply.result().split(" ", -1);
            assertThat(reply.writes().getLast().version()).isEqualTo(Long.parseLong(told[0]));
            assertThat(log.substring(0, Integer.parseInt(told[1]))).endsWith("<" + i + ">");
            assertThat(cluster.text("test/" + then + "-" + i)).isEqualTo("<" + i + ">");
            sizesByVersion.put(Long.parseLong(told[0]), Integer.parseInt(told[1]));
        }
        assertThat(List.copyOf(sizesByVersion.values())).hasSize(42).isSorted().endsWith(log.length());
    }
}
