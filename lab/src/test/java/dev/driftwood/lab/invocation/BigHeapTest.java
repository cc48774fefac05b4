package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BigHeapTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** The budget is about 300 MiB, so no two of the large heaps fit at once. */
    @Test
    void heapsThatTogetherExceedTheBudgetAllFinishWhereTheyAreBesideSmallOnes() {
        var cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 1)
                .withSetting("memory", "1g")
                .withJvmOptions("-XX:MaxRAM=1g")
                .withSetting("reuse", "off")));
        cluster.putSource("test/source", "big");

        var replies = Parallel.map(IntStream.range(0, 40).boxed().toList(), 40, i -> {
            int kib = i % 10 == 0 ? 200 << 10 : 16;
            var arguments = Map.of(
                    "source",
                    "test/source",
                    "offset",
                    0,
                    "length",
                    1 << 20,
                    "output",
                    "test/crc-" + i,
                    "live_state_kib",
                    kib);
            return cluster.invoke(cluster.nodes().node("c0"), "heap-" + i, "sample", arguments);
        });

        assertThat(replies).extracting(InvocationReply::state).containsOnly("succeeded");
        assertThat(replies)
                .extracting(InvocationReply::result)
                .containsOnly(replies.getFirst().result());
        assertThat(replies.stream().flatMap(reply -> reply.trace().stream()))
                .filteredOn(hop -> hop.continuationBytes() > 100 << 20)
                .isNotEmpty()
                .allMatch(hop -> hop.node().equals("c0"));
    }

    /** The results of each fork take over a third of the budget. */
    @Test
    void forksWhoseResultsTogetherExceedTheBudgetAllFinish() {
        var cluster = TestCluster.on(LAB.start(ClusterSpec.of(1, 0)
                .withSetting("memory", "1g")
                .withJvmOptions("-XX:MaxRAM=1g")
                .withSetting("reuse", "off")));
        cluster.deployGuest("pieces", "pieces");
        LabNode node = cluster.nodes().node("s0");
        IntStream.range(0, 3).forEach(i -> cluster.invoke(node, "alone-" + i, "pieces", Map.of("tasks", 8)));

        var replies = Parallel.map(
                IntStream.range(0, 5).boxed().toList(),
                5,
                i -> cluster.invoke(node, "fork-" + i, "pieces", Map.of("tasks", 8)));

        assertThat(replies)
                .allSatisfy(reply -> assertThat(reply.result()).as("%s", reply).isEqualTo("abcdefgh"));
    }
}
