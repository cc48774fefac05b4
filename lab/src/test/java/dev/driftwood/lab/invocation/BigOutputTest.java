package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a function writes waits on the JVM's heap, which is about a third of the node's memory. */
class BigOutputTest {
    private static final int COUNT = 12;
    private static final int MIB_EACH = 24;

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.on(
                LAB.start(ClusterSpec.of(1, 1).withSetting("memory", "1g").withJvmOptions("-XX:MaxRAM=1g")));
        cluster.deployGuest("hoard", "hoard");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void outputsThatTogetherExceedTheHeapHarmNoNode(int asFile) {
        var replies = Parallel.map(IntStream.range(0, COUNT).boxed().toList(), COUNT, i -> {
            String id = "hoard-" + asFile + "-" + i;
            var arguments = Map.of("key", "test/" + id, "mib", MIB_EACH, "as_file", asFile);
            return cluster.invoke(cluster.nodes().node("c0"), id, "hoard", arguments);
        });

        assertThat(cluster.nodes().nodes())
                .allMatch(LabNode::isRunning)
                .noneMatch(node -> node.log().contains("OutOfMemoryError"));
        assertThat(replies).extracting(InvocationReply::state).contains("succeeded");
    }
}
