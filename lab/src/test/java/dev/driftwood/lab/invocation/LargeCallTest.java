package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each call has an idle node to itself, which can give it about 240 MiB. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LargeCallTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.on(
                LAB.start(ClusterSpec.of(1, 0).withSetting("memory", "1g").withJvmOptions("-XX:MaxRAM=1g")));
        cluster.deployGuest("hoard", "hoard");
        cluster.deployGuest("tagged", "tagged");
        cluster.deployGuest("heavy_fork", "heavy_fork");
    }

    @Test
    void aFileNeedsNoRoomForASecondCopy() {
        InvocationReply reply = invoke("file", "hoard", Map.of("key", "test/file", "mib", 40, "as_file", 1));

        assertThat(reply.succeeded()).as("%s", reply).isTrue();
    }

    @Test
    void aForkNeedsRoomForOnlyOneOfItsHeaps() {
        InvocationReply reply = invoke("fork", "heavy_fork", Map.of("live_state_kib", 130 << 10));

        assertThat(reply.succeeded()).as("%s", reply).isTrue();
    }

    @Test
    void aCallThatCanNeverFitIsToldSo() {
        InvocationReply reply = invoke("huge", "heavy_fork", Map.of("live_state_kib", 400 << 10));

        assertThat(reply.errorCode()).as("%s", reply).isEqualTo("memory_limit");
        assertThat(reply.errorMessage()).contains("its node has");
    }

    @Test
    void theMetadataOfTheObjectsThatACallEditsCountsAsItsMemory() {
        for (int from = 0; from < 1000; from += 50) {
            InvocationReply made = invoke("tag-" + from, "tagged", Map.of("from", from, "to", from + 50));
            assertThat(made.succeeded()).as("%s", made).isTrue();
        }

        InvocationReply all = invoke("empty-all", "tagged", Map.of("to", 1000, "empties", 1));
        InvocationReply some = invoke("empty-some", "tagged", Map.of("to", 100, "empties", 1));

        assertThat(all.errorCode()).as("%s", all).isEqualTo("memory_limit");
        assertThat(some.succeeded()).as("%s", some).isTrue();
    }

    /** It comes last, since its tasks may outlast it. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aForkWithNeitherRoomToShareItsHeapNorTimeToCopyItIsToldSo() {
        InvocationReply reply = invoke("many", "heavy_fork", Map.of("live_state_kib", 230 << 10, "tasks", 256));

        // A very quick machine has the time.
        assertThat(reply.succeeded() || reply.errorCode().equals("memory_limit"))
                .as("%s", reply)
                .isTrue();
    }

    private static InvocationReply invoke(String id, String function, Object arguments) {
        return cluster.invoke(cluster.nodes().node("s0"), id, function, arguments);
    }
}
