package dev.driftwood.lab.http;

import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.net.tls.CertificateAuthority;
import dev.driftwood.net.tls.NodeCertificate;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class MovingInTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void theGuideWorksWithTlsInTheShellThatInstallingLeaves(@TempDir Path home) throws IOException {
        ClusterFile old = LAB.start(ClusterSpec.of(1, 0)).describe();
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 0));
        LabNode node = cluster.node("s0");
        NodeCertificate files = new CertificateAuthority(Folders.create(home.resolve("certs")))
                .issue("s0", List.of(node.url().getHost()), Instant.now().plus(Duration.ofDays(1)));
        node.stop();
        node.setSetting("tls.ca", files.authority().toString())
                .setSetting("tls.certificate", files.certificate().toString())
                .setSetting("tls.key", files.key().toString())
                .start();

        RealClientsTest.asClientOf(
                        cluster.describe(),
                        home,
                        "AWS_ENDPOINT_URL=https://" + node.url().getAuthority(),
                        "AWS_CA_BUNDLE=certs/ca.pem",
                        "OLD_URL=" + old.nodes().getFirst().url(),
                        "OLD_ACCESS_KEY=" + old.accessKey(),
                        "OLD_SECRET_KEY=" + old.secretKey(),
                        "bash",
                        Checkout.root()
                                .resolve("lab/src/test/clients/moving-in.sh")
                                .toString(),
                        Checkout.root().resolve("docs/backups.md").toString())
                .run();
    }
}
