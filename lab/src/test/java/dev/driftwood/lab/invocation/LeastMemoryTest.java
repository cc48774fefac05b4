package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class LeastMemoryTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** It is empty, so the nodes must prepare the function themselves. */
    @TempDir
    static Path cache;

    @Test
    void nodesWithTheLeastMemoryStoreObjectsAndRunFunctions() {
        var cluster = new TestCluster(LAB.start(ClusterSpec.of(3, 0)
                .withSetting("memory", "512m")
                .withJvmOptions("-D" + PreparedCache.PROPERTY + "=" + cache)));
        NodeClient owner = cluster.client();
        Retrying.untilOk(TestCluster.PATIENCE, () -> owner.createBucket("test"));
        cluster.deployGuest("chatter", "chatter");

        Retrying.untilOk(TestCluster.PATIENCE, () -> owner.put("test/large", new byte[8 << 20]));

        assertThat(Retrying.untilOk(TestCluster.PATIENCE, () -> owner.get("test/large"))
                        .body())
                .hasSize(8 << 20);
        assertThat(cluster.invoke(cluster.nodes().node("s0"), "large", "chatter", Map.of())
                        .state())
                .isEqualTo("succeeded");
    }
}
