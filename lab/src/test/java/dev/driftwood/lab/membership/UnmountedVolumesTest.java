package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UnmountedVolumesTest {
    /** Several times what a founding takes. */
    private static final Duration WAITING = Duration.ofSeconds(8);

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void nodesThatAllStartWithoutTheirDataFoldersServeNothingUntilTheyHaveThemAgain() throws IOException {
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0).withSetting("cluster.shards", "2"));
        var client = cluster.node("s0").client();
        byte[] content = Writers.randomBytes(1, 100);
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("photos"));
        Retrying.untilOk(Operator.PATIENCE, () -> client.put("photos/saved", content));
        assertThat(client.send("POST", "/v1/cluster/init").status()).isEqualTo(409);
        cluster.killAll();
        for (LabNode node : cluster.nodes()) {
            Files.move(node.dataDir(), volumeOf(node));
            node.start();
        }
        cluster.nodes().forEach(LabNode::awaitListening);

        await().atMost(Operator.PATIENCE).during(WAITING).until(() -> !client.isReady());
        assertThat(client.get("photos/saved").status()).isEqualTo(503);

        cluster.killAll();
        for (LabNode node : cluster.nodes()) {
            node.powerOff();
            node.wipe();
            Files.move(volumeOf(node), node.dataDir());
        }
        cluster.start();
        assertThat(Retrying.untilOk(Operator.PATIENCE, () -> client.get("photos/saved"))
                        .body())
                .isEqualTo(content);
    }

    private static Path volumeOf(LabNode node) {
        return node.dataDir().resolveSibling("volume");
    }
}
