package dev.driftwood.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CertsCommandTest {
    @TempDir
    Path dir;

    @Test
    void anAuthorityThatHasLostItsSerialsRevokesWhatItKnowsOfEachNode() throws Exception {
        certs("s1=host", "s2=host");
        Files.move(dir.resolve("issued.txt"), dir.resolve("lost"));
        certs("s1=host", "s2=host");

        certs("--revoke", "s1", "--revoke", "s2");

        try (var list = Files.newInputStream(dir.resolve("revoked.pem"))) {
            assertThat(((X509CRL) CertificateFactory.getInstance("X.509").generateCRL(list)).getRevokedCertificates())
                    .hasSize(4);
        }
    }

    @Test
    void aRevocationThatFailsRevokesNothingAndSaysSo() throws Exception {
        certs("s1=host");
        byte[] before = Files.readAllBytes(dir.resolve("revoked.pem"));

        assertThatThrownBy(() -> certs("--revoke", "s1", "--revoke", "s2"))
                .hasMessageContainingAll("nothing was revoked", "s2", "old copy");

        assertThat(dir.resolve("revoked.pem")).hasBinaryContent(before);
    }

    private void certs(String... words) {
        var command = CommandLine.populateCommand(new CertsCommand(), words);
        command.dir = dir;
        command.run();
    }
}
