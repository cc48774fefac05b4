package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invocations that have looked at the same things share their computing, and nothing else. */
class ReuseTest {
    private static final int COUNT = 24;

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 1)));
        cluster.deployGuest("lottery", "lottery");
        cluster.deployGuest("stages", "stages");
    }

    @Test
    void eachStillMakesItsOwnWriteAndDrawsItsOwnNumbers() {
        cluster.putSource("test/shared", "one");

        var replies = invokeMany("shared", Map.of("source", "test/shared", "key", "test/shared-log"));

        assertThat(replies).filteredOn(ReuseTest::wasReused).isNotEmpty();
        assertThat(replies).extracting(InvocationReply::result).doesNotHaveDuplicates();
        assertThat(cluster.text("test/shared-log")).isEqualTo("one".repeat(COUNT));
    }

    /** The guest reads "first", "second" and "output" one after another, and computes for long before each. */
    @Test
    void callsShareUntilTheyLookAtSomethingThatDiffersAndNoneSeesAnothersArguments() {
        cluster.putSource("test/staged", "src");

        var replies = Parallel.map(IntStream.range(0, 2 * COUNT).boxed().toList(), 4, i -> {
            String output = "test/staged-" + i;
            var arguments =
                    Map.of("source", "test/staged", "first", "a" + i % 2, "second", "b" + i % 3, "output", output);
            String id = i % 4 == 0 ? "staged" + i : InvocationIds.routed("staged" + i, output);
            return cluster.invoke(cluster.nodes().node("c0"), id, "stages", arguments);
        });

        for (int i = 0; i < replies.size(); i++) {
            String expected = "src a%d b%d".formatted(i % 2, i % 3);
            assertThat(replies.get(i).result()).isEqualTo(expected + " test/staged-" + i);
            assertThat(replies.get(i).writes())
                    .extracting(InvocationReply.Write::key)
                    .containsExactly("test/staged-" + i);
            assertThat(cluster.text("test/staged-" + i)).isEqualTo(expected.repeat(200));
        }
        // By now each of the six variants has a state of its own, which has done its last read.
        assertThat(replies.subList(replies.size() - 6, replies.size())).allSatisfy(reply -> {
            assertThat(wasReused(reply)).isTrue();
            assertThat(reply.trace()).extracting(hop -> hop.effect()).containsExactly("write");
        });
    }

    @Test
    void nothingIsSharedAcrossAnOverwrite() {
        var arguments = Map.of("source", "test/changed", "key", "test/changed-log");
        cluster.putSource("test/changed", "old");
        assertThat(invokeMany("old", arguments))
                .filteredOn(ReuseTest::wasReused)
                .isNotEmpty();

        cluster.putSource("test/changed", "new");

        assertThat(invokeMany("new", arguments))
                .allMatch(reply -> reply.result().startsWith("new"));
        assertThat(cluster.text("test/changed-log")).isEqualTo("old".repeat(COUNT) + "new".repeat(COUNT));
    }

    @Test
    void aFunctionThatHasLookedAtRandomnessIsNotShared() {
        cluster.putSource("test/random", "one");

        var replies = invokeMany("random", Map.of("source", "test/random", "key", "test/random-log", "early", 1));

        assertThat(replies).noneMatch(ReuseTest::wasReused);
        assertThat(replies).extracting(InvocationReply::result).doesNotHaveDuplicates();
    }

    /** A gateway's third call leads, so it can have been spared its work only by a holder. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderTakesOverWhatAHolderHasComputedUnlessThatIsStale(boolean isOverwritten) {
        String source = "test/held-" + isOverwritten;
        var arguments = Map.of("source", source, "key", source + "-log");
        cluster.putSource(source, "old");
        for (int round = 1; round <= 3; round++) {
            for (LabNode node : cluster.nodes().nodes()) {
                if (round < 3 || !node.name().equals("c0")) {
                    cluster.invoke(node, source + round + node.name(), "lottery", arguments);
                }
            }
        }
        if (isOverwritten) {
            cluster.putSource(source, "new");
        }

        InvocationReply led = cluster.invoke(cluster.nodes().node("c0"), source, "lottery", arguments);

        assertThat(wasReused(led)).isEqualTo(!isOverwritten);
        assertThat(led.result()).startsWith(isOverwritten ? "new" : "old");
    }

    private static List<InvocationReply> invokeMany(String id, Object arguments) {
        return Parallel.map(
                IntStream.range(0, COUNT).boxed().toList(),
                4,
                i -> cluster.invoke(cluster.nodes().node("c0"), id + i, "lottery", arguments));
    }

    private static boolean wasReused(InvocationReply reply) {
        return reply.json().path("reused").asBoolean();
    }
}
