package dev.driftwood.lab.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.cluster.membership.ClusterStatus;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.net.tls.CertificateAuthority;
import dev.driftwood.net.tls.NodeCertificate;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    /** Enough that every shard has some. */
    private static final int KEYS = 100;

    @TempDir
    Path certs;

    /** The nodes speak mutual TLS to each other, and each gets a new certificate on the way. */
    @Test
    void eachNodeHandsOverItsShardsAndFinishesItsRequestsBeforeItStops() throws IOException, InterruptedException {
        LocalCluster cluster = LAB.create(ClusterSpec.of(3, 0).withSetting("tls.plaintext", "clients"));
        for (LabNode node : cluster.nodes()) {
            certify(node);
        }
        ClusterStatus before = new Operator(cluster.start().node("s0")).awaitSettledOn("s0", "s1", "s2");

        try (var writers = new Writers(cluster)) {
            for (int i = 0; i < 3; i++) {
                LabNode observer = cluster.node("s" + (i + 1) % 3);
                writers.awaitMore(20);
                restart(cluster.node("s" + i), observer);
                assertThat(new Operator(observer).awaitSettledOn("s0", "s1", "s2"))
                        .isEqualTo(before);
            }
            writers.assertNothingSavedIsLost(cluster.client());
        }
    }

    private void restart(LabNode node, LabNode observer) throws IOException, InterruptedException {
        String object = Writers.BUCKET + "/through-" + node.name();
        byte[] body = Writers.randomBytes(1, 16 << 20);
        await().atMost(Operator.PATIENCE).until(() -> leadersSeenBy(observer).contains(node.name()));

        try (var upload = new PausedUpload(node.client(), object, body)) {
            Thread stopping = Thread.startVirtualThread(node::stop);
            await().atMost(Operator.PATIENCE)
                    .until(() -> !leadersSeenBy(observer).contains(node.name()));

            assertThat(node.client().health()).as("new clients are turned away").isEmpty();
            assertThat(upload.finish()).as("it led nothing while it still ran").contains("200");
            stopping.join();
        }
        certify(node);
        node.start().awaitReady();
        assertThat(observer.client().get(object).body()).isEqualTo(body);
    }

    private static Set<String> leadersSeenBy(LabNode observer) {
        return IntStream.range(0, KEYS)
                .mapToObj(key -> String.valueOf(
                        observer.client().replicas(Writers.BUCKET + "/" + key).leader()))
                .collect(Collectors.toSet());
    }

    private void certify(LabNode node) throws IOException {
        NodeCertificate files = new CertificateAuthority(certs)
                .issue(node.name(), List.of("localhost"), Instant.now().plus(Duration.ofDays(1)));
        node.setSetting("tls.ca", files.authority().toString())
                .setSetting("tls.certificate", files.certificate().toString())
                .setSetting("tls.key", files.key().toString());
    }
}
