package dev.driftwood.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.ChildJvm;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.HostProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The fault tests are only as good as the faults, so these check the lab itself. */
class LocalClusterTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void aCutOnAPlainClusterReallySeparatesTheNodeAndLeavesNoRuleBehind() {
        ClusterFixture.assumeNetworkRights();
        LocalCluster cluster = LAB.start(ClusterSpec.of(3, 0));
        NodeClient alone = cluster.node("s0").client();
        NodeClient other = cluster.node("s1").client();
        Retrying.untilOk(PATIENCE, () -> alone.createBucket("lab"));
        String peerHost = cluster.node("s0").peerAddress().split(":")[0];

        cluster.cut(NetworkCut.isolate("s0"));
        Retrying.untilOk(PATIENCE, () -> other.put("lab/key", "saved by two"));

        assertThat(alone.get("lab/key").status()).isEqualTo(503);
        assertThat(ExternalCommand.of("nft", "list", "ruleset").run()).contains(peerHost + " ");

        cluster.heal();

        assertThat(Retrying.untilOk(PATIENCE, () -> alone.get("lab/key")).text())
                .isEqualTo("saved by two");
        assertThat(ExternalCommand.of("nft", "list", "ruleset").run()).doesNotContain(peerHost + " ");
    }

    @Test
    void aNodeThatCannotStartIsReportedWithItsLog() {
        LocalCluster cluster = LAB.create(ClusterSpec.of(1, 0));
        cluster.node("s0").setJvmOptions("-XX:+NoSuchOption");

        assertThatThrownBy(cluster::start).hasMessageContainingAll("s0 stopped", "NoSuchOption");
    }

    /** Fault tests and campaigns look for these words. */
    @Test
    void aNodeThatRunsOutOfMemorySaysSoInItsLog() {
        LocalCluster cluster = LAB.create(ClusterSpec.of(1, 0));
        cluster.node("s0").setJvmOptions("-XX:MaxMetaspaceSize=6m");

        assertThatThrownBy(cluster::start).hasMessageContaining("s0 stopped");

        assertThat(cluster.node("s0").log()).contains("OutOfMemoryError");
    }

    @Test
    void evenAPausedNodeEndsWhenTheJvmThatStartedItIsKilled(@TempDir Path dir) throws IOException {
        Process owner = new ProcessBuilder(ChildJvm.command(List.of(), Owner.class.getName(), dir.toString())
                        .command())
                .start();
        try {
            assertThat(owner.inputReader().readLine()).isEqualTo("paused");
            HostProcess node = LocalCluster.open(dir).node("s0").process().orElseThrow();
            List<HostProcess> children =
                    owner.children().map(child -> HostProcess.of(child.pid())).toList();
            assertThat(children).contains(node);

            owner.destroyForcibly();

            await().atMost(PATIENCE).until(() -> children.stream().noneMatch(HostProcess::alive));
        } finally {
            owner.destroyForcibly();
        }
    }

    static final class Owner {
        private Owner() {}

        public static void main(String[] args) throws IOException {
            LocalCluster.create(Path.of(args[0]), ClusterSpec.of(1, 0))
                    .node("s0")
                    .start()
                    .pause();
            System.out.println("paused");
            System.in.transferTo(System.out);
        }
    }
}
