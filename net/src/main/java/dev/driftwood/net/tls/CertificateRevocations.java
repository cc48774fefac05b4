package dev.driftwood.net.tls;

import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificates that no longer count, from a file of X.509 revocation lists that may change while the node runs.
 *
 * <p>A connection is recorded before it is checked, and a new list is published before the connections are gone through,
 * so one of the two always sees the other. A list counts however old it is: a forgotten periodic task must not stop a cluster.
 * A revocation is never taken back, since the file that lacks it is most likely an old copy, or another authority's.
 */
public final class CertificateRevocations {
    public static final Duration REREAD_INTERVAL = Duration.ofSeconds(2);

    private static final Logger log = LoggerFactory.getLogger(CertificateRevocations.class);

    private final Path file;
    private final Path authority;
    private final Map<Channel, List<X509Certificate>> connections = new ConcurrentHashMap<>();
    private volatile RevocationLists lists;
    private Optional<Path> ownCopy = Optional.empty();
    private byte[] lastRead;

    /** @throws IOException unless the file holds lists that the authorities signed, and lacks none */
    public CertificateRevocations(Path file, Path authority) throws IOException {
        this.file = file;
        this.authority = authority;
        this.lastRead = readOrNothing();
        this.lists = RevocationLists.verified(file, lastRead, authority);
        requireOneForEachAuthority(lists);
    }

    /** Takes up the revocations that this node has seen before, and keeps all later ones there too. Call it before any peer is admitted. */
    public synchronized void rememberIn(Path copy) {
        ownCopy = Optional.of(copy);
        try {
            if (Files.exists(copy)) {
                lists = lists.keeping(RevocationLists.parse(copy, Files.readAllBytes(copy)));
            }
            remember();
        } catch (IOException e) {
            log.warn("Earlier revocations are not known: {}", e.getMessage());
        }
    }

    /** Hangs up on the peers that a changed file names. A file that is missing or damaged forgives nobody. */
    public synchronized void reread() {
        byte[] contents = readOrNothing();
        if (Arrays.equals(contents, lastRead)) {
            return;
        }
        lastRead = contents;
        try {
            var found = RevocationLists.verified(file, contents, authority);
            lists = found.keeping(lists.all());
            remember();
            log.info("Read {} again", file);
            requireOneForEachAuthority(found);
        } catch (IOException e) {
            log.warn("The earlier revocations stay in force: {}", e.getMessage());
        }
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

    private void requireOneForEachAuthority(RevocationLists found) throws IOException {
        Optional<X509Certificate> unlisted = found.authorityWithoutAList();
        if (unlisted.isPresent()) {
            throw new IOException(file + " has no list of " + unlisted.get().getSubjectX500Principal()
                    + ", so it would admit the nodes which that has revoked. Join the lists of all the authorities in "
                    + authority);
        }
    }

    private void remember() {
        try {
            if (ownCopy.isPresent()) {
                CertificateAuthority.write(ownCopy.get(), lists.toPem(), CertificateAuthority.FOR_ALL);
            }
        } catch (IOException e) {
            log.warn("The revocations cannot be saved for the next start: {}", e.toString());
        }
    }
}
