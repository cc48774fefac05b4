package dev.driftwood.net.tls;

import io.netty.channel.Channel;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** TLS on one connection between nodes. */
public final class PeerTlsSession extends BoundedTlsSession {
    private final Optional<CertificateRevocations> revocations;

    PeerTlsSession(
            SSLEngine engine,
            @Nullable UnfinishedHandshakes handshakes,
            Executor arithmetic,
            Optional<CertificateRevocations> revocations) {
        super(engine, handshakes, arithmetic);
        this.revocations = revocations;
    }

    /** Fails unless the other end showed the named node's certificate, and that has not been revoked. */
    public void admit(String node, Channel connection) throws IOException {
        X509Certificate shown = certificate();
        String subject = shown.getSubjectX500Principal().getName();
        if (!names(subject, node)) {
            throw new IOException("the certificate is for " + subject + ", not for the node " + node);
        }
        if (revocations.isPresent()) {
            revocations.get().admit(connection, chain());
        }
        trust();
    }

    X509Certificate certificate() throws SSLPeerUnverifiedException {
        return chain().getFirst();
    }

    private List<X509Certificate> chain() throws SSLPeerUnverifiedException {
        return Stream.of(engine().getSession().getPeerCertificates())
                .map(X509Certificate.class::cast)
                .toList();
    }

    private static boolean names(String subject, String node) throws IOException {
        try {
            return new LdapName(subject)
                    .getRdns().stream()
                            .anyMatch(part -> part.getType().equals("CN")
                                    && part.getValue().equals(node));
        } catch (InvalidNameException e) {
            throw new IOException("the certificate's subject cannot be read", e);
        }
    }
}
