package dev.driftwood.net.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * One node's TLS. Peers speak TLS 1.3, and both ends show a certificate from the cluster's authority. A peer is known by
 * the node's name in its certificate, not by its host, so a node can move and one node's key cannot pass for another's.
 * Clients show no certificate, and check the host as they would on any web site.
 */
public final class Tls {
    private static final String PEER_PROTOCOL = "TLSv1.3";
    private static final String[] CLIENT_PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    /** Room for two thousand peers that dial at once. */
    private static final long PEERS_HANDSHAKE_BYTES = 32 << 20;

    private final UnfinishedHandshakes peersHandshakes = new UnfinishedHandshakes(PEERS_HANDSHAKE_BYTES);
    private final SslContext dialling;
    private final SslContext listening;
    private final SslContext serving;
    private final Optional<CertificateRevocations> revocations;
    private final X509Certificate own;

    /** @throws IOException unless the files would let this node talk to a peer, with the reason */
    public Tls(String node, NodeCertificate files, Optional<CertificateRevocations> revocations) throws IOException {
        this.revocations = revocations;
        var certificate = files.certificate().toFile();
        var key = files.key().toFile();
        var authority = files.authority().toFile();
        try {
            dialling = SslContextBuilder.forClient()
                    .keyManager(certificate, key)
                    .trustManager(authority)
                    .endpointIdentificationAlgorithm(null)
                    .protocols(PEER_PROTOCOL)
                    .build();
            listening = SslContextBuilder.forServer(certificate, key)
                    .trustManager(authority)
                    .clientAuth(ClientAuth.REQUIRE)
                    .protocols(PEER_PROTOCOL)
                    .build();
            serving = SslContextBuilder.forServer(certificate, key)
                    .protocols(CLIENT_PROTOCOLS)
                    .build();
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
        own = rehearse(node, files).certificate();
    }

    public PeerTlsSession forDialler(ByteBufAllocator allocator, Executor arithmetic) {
        SSLEngine engine = dialling.newEngine(allocator);
        SSLParameters parameters = engine.getSSLParameters();
        // By default each dial makes a key on P-256 too, which no peer uses.
        parameters.setNamedGroups(new String[] {"x25519"});
        engine.setSSLParameters(parameters);
        return new PeerTlsSession(engine, null, arithmetic, revocations);
    }

    public PeerTlsSession forListener(ByteBufAllocator allocator, Executor arithmetic) {
        return new PeerTlsSession(listening.newEngine(allocator), peersHandshakes, arithmetic, revocations);
    }

    public SslHandler forClient(ByteBufAllocator allocator, UnfinishedHandshakes handshakes) {
        return new BoundedTlsSession(serving.newEngine(allocator), handshakes, ImmediateExecutor.INSTANCE);
    }

    public Instant expiry() {
        return own.getNotAfter().toInstant();
    }

    /** The hosts by which the certificate lets clients call this node. */
    public List<String> hostNames() {
        try {
            return Stream.ofNullable(own.getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .map(typeAndName -> String.valueOf(typeAndName.get(1)))
                    .toList();
        } catch (CertificateParsingException e) {
            throw new IllegalStateException("a certificate that has passed a handshake is malformed", e);
        }
    }

    public Optional<CertificateRevocations> revocations() {
        return revocations;
    }

    /** Shakes hands with itself in memory, so that a wrong key or an unfit certificate stops start-up. */
    private PeerTlsSession rehearse(String node, NodeCertificate files) throws IOException {
        PeerTlsSession listener = forListener(ByteBufAllocator.DEFAULT, ImmediateExecutor.INSTANCE);
        var near = new EmbeddedChannel(forDialler(ByteBufAllocator.DEFAULT, ImmediateExecutor.INSTANCE));
        var far = new EmbeddedChannel(listener);
        try {
            while (!near.outboundMessages().isEmpty()) {
                pass(near, far);
                pass(far, near);
            }
            listener.admit(node, far);
            return listener;
        } catch (RuntimeException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new IOException(
                    "%s does not go with its key and its authority, or is out of date: %s"
                            .formatted(files.certificate(), cause.getMessage()),
                    e);
        } finally {
            near.releaseOutbound();
            far.releaseOutbound();
        }
    }

    static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
