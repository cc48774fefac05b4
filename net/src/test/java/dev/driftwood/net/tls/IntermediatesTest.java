package dev.driftwood.net.tls;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A team's own authority, which signs for nodes through another. A node admits itself at its start as it would a peer. */
class IntermediatesTest {
    private static final Date LONG_AGO = Date.from(Instant.EPOCH);
    private static final Date FAR_AHEAD = Date.from(Instant.parse("2200-01-01T00:00:00Z"));

    @TempDir
    Path dir;

    /** One that is in {@code tls.ca} need not be shown. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void revokingAnIntermediateEndsWhatItHasSigned(boolean isShown) throws Exception {
        var root = Party.named("root", 1);
        var middle = Party.named("middle", 2);
        var node = Party.named("s0", 3);
        Path key = write(
                "s0.key", new PemObject("PRIVATE KEY", node.keys.getPrivate().getEncoded()));
        var files = isShown
                ? new NodeCertificate(
                        write("ca.pem", root.certify(root, true)),
                        write("s0.pem", middle.certify(node, false), root.certify(middle, true)),
                        key)
                : new NodeCertificate(
                        write("ca.pem", root.certify(root, true), root.certify(middle, true)),
                        write("s0.pem", middle.certify(node, false)),
                        key);
        var revocations = new CertificateRevocations(
                write("revoked.pem", root.revoke(Party.named("other", 4))), files.authority());
        var _ = new Tls("s0", files, Optional.of(revocations));

        write("revoked.pem", root.revoke(middle));
        revocations.reread();

        assertThatIOException()
                .isThrownBy(() -> new Tls("s0", files, Optional.of(revocations)))
                .withMessageContaining("revoked");
    }

    private Path write(String name, PemObject... contents) throws IOException {
        try (var out = new PemWriter(Files.newBufferedWriter(dir.resolve(name)))) {
            for (PemObject each : contents) {
                out.writeObject(each);
            }
        }
        return dir.resolve(name);
    }

    private record Party(X500Name name, BigInteger serial, KeyPair keys) {
        static Party named(String name, int serial) throws Exception {
            var generator = KeyPairGenerator.getInstance("EC");
            return new Party(new X500Name("CN=" + name), BigInteger.valueOf(serial), generator.generateKeyPair());
        }

        PemObject certify(Party other, boolean asAuthority) throws Exception {
            var draft = new JcaX509v3CertificateBuilder(
                            name, other.serial, LONG_AGO, FAR_AHEAD, other.name, other.keys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(asAuthority));
            return new PemObject("CERTIFICATE", draft.build(signer()).getEncoded());
        }

        PemObject revoke(Party other) throws Exception {
            var draft =
                    new X509v2CRLBuilder(name, LONG_AGO).addCRLEntry(other.serial, LONG_AGO, CRLReason.cACompromise);
            return new PemObject("X509 CRL", draft.build(signer()).getEncoded());
        }

        private ContentSigner signer() throws OperatorCreationException {
            return new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
        }
    }
}
