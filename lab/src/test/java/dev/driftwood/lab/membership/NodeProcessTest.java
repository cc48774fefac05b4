package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeProcessTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String SECRET = "a-secret-that-must-not-be-seen";

    @Test
    void aNodeKeepsItsFolderItsNameAndItsSecretsToItself() throws IOException {
        LocalCluster cluster = LAB.start(
                ClusterSpec.of(1, 0).withSetting("cluster.secret", SECRET).withSetting("log.level", "trace"));
        LabNode node = cluster.node("s0");
        var before = new Operator(node).awaitSettledOn("s0");

        LabNode squatter = cluster.addNode(Role.STORAGE)
                .setSetting("data_dir", node.dataDir().toString())
                .start();
        LabNode namesake =
                cluster.addNode(Role.STORAGE).setSetting("name", "s0").start();

        assertThatThrownBy(squatter::awaitReady).hasMessageContaining("another node is running on " + node.dataDir());
        await().atMost(Operator.PATIENCE).until(() -> namesake.log().contains("another node named s0 is running"));
        assertThat(namesake.client().health()).contains(503);
        assertAStrangerIsTurnedAway(node);
        assertThat(new Operator(node).status()).isEqualTo(before);

        String arguments =
                Files.readString(Path.of("/proc/" + node.process().orElseThrow().pid(), "cmdline"));
        node.stop();
        assertThat(node.log()).contains("Main: Stopped");
        assertThat(arguments + node.log()).doesNotContain(SECRET, node.client().token());
    }

    private static void assertAStrangerIsTurnedAway(LabNode node) throws IOException {
        var anyPort = new Address("127.0.0.1", 0);
        var settings = new Transport.Settings(anyPort, anyPort, new ClusterSecret("a guess at the secret"), 1 << 20);
        var vote = Rpc.of("raft.message", TrafficClass.CONSENSUS, Empty.parser(), Empty.parser());
        var continuation = Rpc.of("attempt.ship", TrafficClass.CONTINUATION, Empty.parser(), Empty.parser());
        try (var stranger =
                new Transport(new NodeId("s1", 1), settings, _ -> Optional.empty(), new SimpleMeterRegistry())) {
            for (var rpc : List.of(vote, continuation)) {
                assertThatThrownBy(() -> stranger.call(
                                Address.parse(node.peerAddress()),
                                rpc,
                                Empty.getDefaultInstance(),
                                Deadline.after(Operator.PATIENCE)))
                        .isInstanceOf(CallFailed.NotSent.class);
            }
        }
        assertThat(node.client().send("GET", "/metrics").text())
                .containsPattern("driftwood_transport_rejections_total [1-9]");
    }
}
