package dev.driftwood.lab.invocation;

import static dev.driftwood.lab.invocation.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DeletionTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aDeletedFunctionTakesNoNewCallsEndsTheAcceptedOnesAndIsCollected() throws IOException {
        LocalCluster nodes = LAB.start(
                ClusterSpec.of(1, 1).withSetting("store.keep_replaced", "1s").withSetting("store.upload_life", "10s"));
        TestCluster cluster = TestCluster.on(nodes);
        LabNode storage = nodes.node("s0");
        LabNode compute = nodes.node("c0");
        NodeClient client = storage.client();
        assertThat(filesOn(storage)).as("two functions, each for two engines").isEqualTo(4);
        client.send("DELETE", "/v1/functions/sample").orThrow();
        client.withTimeout(PATIENCE)
                .send("PUT", "/v1/functions/spin?cpu_ms=4000", BodyPublishers.ofByteArray(cluster.compileGuest("spin")))
                .orThrow();

        // Its gateway dies, so another node must load the code and run it again after the deletion.
        assertThat(compute.client().submitAs("accepted", "spin", "{}").status()).isEqualTo(202);
        compute.kill();
        client.send("DELETE", "/v1/functions/spin").orThrow();

        assertThat(client.invoke("spin", "{}").status()).isEqualTo(404);
        assertThat(client.send("GET", "/v1/functions").text()).doesNotContain("spin");
        assertThat(client.send("DELETE", "/v1/functions/spin").status()).isEqualTo(404);
        InvocationReply ended = cluster.awaitEnd("accepted");
        assertThat(ended.errorCode()).isEqualTo("cpu_limit");
        assertThat(client.invokeAs("accepted", "spin", "{}").json()).isEqualTo(ended.json());

        await().atMost(PATIENCE).untilAsserted(() -> {
            assertThat(client.send("GET", "/metrics").text())
                    .containsPattern("driftwood_modules_stored\\S* 1.0")
                    .containsPattern("driftwood_modules_loaded\\S* 1.0");
            assertThat(filesOn(storage)).isEqualTo(2);
        });
        assertThat(cluster.invoke(storage, "kept", "append", Map.of("key", "test/log", "line", "x"))
                        .succeeded())
                .isTrue();
    }

    private static long filesOn(LabNode node) throws IOException {
        try (var files = Files.walk(node.objectsDir())) {
            return files.filter(Files::isRegularFile)
                    .map(Path::toString)
                    .filter(path -> path.contains("/hash-"))
                    .count();
        }
    }
}
