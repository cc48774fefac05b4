package dev.driftwood.net.tls;

import io.netty.channel.Channel;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificates that no longer count, from a file of X.509 revocation lists that may change while the node runs.
 *
 * <p>A connection is recorded before it is checked, and a new list is published before the connections are gone through,
 * so one of the two always sees the other. A list counts however old it is: a forgotten periodic task must not stop a cluster.
 */
public final class CertificateRevocations {
    public static final Duration REREAD_INTERVAL = Duration.ofSeconds(2);

    private static final Logger log = LoggerFactory.getLogger(CertificateRevocations.class);

    private final Path file;
    private final Path authority;
    private final Map<Channel, List<X509Certificate>> connections = new ConcurrentHashMap<>();
    private volatile Lists lists;
    private byte[] lastRead;

    private record Lists(List<X509CRL> all, List<X509Certificate> authorities) {
        /** A peer need not show an intermediate that is among the authorities, so those are looked at too. */
        boolean revokeAnyOf(List<X509Certificate> shown) {
            var chain = new ArrayList<>(shown);
            for (int i = 0; i < chain.size(); i++) {
                X509Certificate link = chain.get(i);
                if (all.stream().anyMatch(list -> list.isRevoked(link))) {
                    return true;
                }
                chain.addAll(authorities.stream()
                        .filter(signer -> !chain.contains(signer) && signed(signer, link))
                        .toList());
            }
            return false;
        }
    }

    /** @throws IOException unless the file holds lists that the authority signed */
    public CertificateRevocations(Path file, Path authority) throws IOException {
        this.file = file;
        this.authority = authority;
        this.lastRead = readOrNothing();
        this.lists = verified(lastRead);
    }

    /** Hangs up on the peers that a changed file names. A file that is missing or damaged forgives nobody. */
    public synchronized void reread() {
        byte[] contents = readOrNothing();
        if (Arrays.equals(contents, lastRead)) {
            return;
        }
        lastRead = contents;
        try {
            lists = verified(contents);
        } catch (IOException e) {
            log.warn("The earlier revocations stay in force: {}", e.getMessage());
            return;
        }
        log.info("Read {} again", file);
        var revoked = new HashSet<X509Certificate>();
        connections.forEach((connection, chain) -> {
            if (lists.revokeAnyOf(chain)) {
                revoked.add(chain.getFirst());
                var _ = connection.close();
            }
        });
        revoked.forEach(
                one -> log.warn("Hanging up on {}, whose certificate is revoked", one.getSubjectX500Principal()));
    }

    /** Fails if the first certificate or any of its signers is revoked, and closes the connection if one is later. */
    void admit(Channel connection, List<X509Certificate> chain) throws IOException {
        connections.put(connection, chain);
        var _ = connection.closeFuture().addListener(_ -> connections.remove(connection));
        if (lists.revokeAnyOf(chain)) {
            throw new IOException("the certificate of " + chain.getFirst().getSubjectX500Principal() + " is revoked");
        }
    }

    private byte[] readOrNothing() {
        try {
            return Files.readAllBytes(file);
        } catch (IOException _) {
            return new byte[0];
        }
    }

    private Lists verified(byte[] contents) throws IOException {
        try (var signers = Files.newInputStream(authority)) {
            var x509 = CertificateFactory.getInstance("X.509");
            List<X509Certificate> trusted = x509.generateCertificates(signers).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            List<X509CRL> found = x509.generateCRLs(new ByteArrayInputStream(contents)).stream()
                    .map(X509CRL.class::cast)
                    .toList();
            if (found.isEmpty()) {
                throw new IOException(file + " is missing or empty, or cannot be read");
            }
            if (!found.stream().allMatch(list -> trusted.stream().anyMatch(signer -> signed(signer, list)))) {
                throw new IOException(file + " was not signed by an authority in " + authority);
            }
            return new Lists(found, trusted);
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a revocation list: " + e.getMessage(), e);
        }
    }

    private static boolean signed(Certificate signer, X509Certificate certificate) {
        try {
            certificate.verify(signer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static boolean signed(Certificate signer, X509CRL list) {
        try {
            list.verify(signer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
