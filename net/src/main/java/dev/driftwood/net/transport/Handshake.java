package dev.driftwood.net.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.tls.PeerTlsSession;
import dev.driftwood.net.transport.wire.Challenge;
import dev.driftwood.net.transport.wire.Introduction;
import dev.driftwood.net.transport.wire.ProvenIntroduction;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Each end of a new connection proves that it holds the secret, and says who it is.
 *
 * <pre>
 * listener -> dialler   challenge: nonce L
 * dialler -> listener   introduction with nonce D,  HMAC("dialler",  L, introduction)
 * listener -> dialler   introduction,               HMAC("listener", D, introduction)
 * </pre>
 *
 * <p>Why this is safe: each proof covers a nonce that its checker just chose, so it cannot be replayed, and the role, so
 * it cannot be reflected. The dialler goes first, so a stranger who connects gets nothing to guess the secret from.
 * Without TLS later frames are neither signed nor encrypted, so this keeps out strangers but not someone who can
 * rewrite packets. With TLS all this runs inside it, and each end's certificate must bear the name that it gives.
 */
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
    enum Role {
        DIALLER,
        LISTENER
    }

    /** One end of a connection. */
    record Party(NodeId node, Address address) {}

    /** The other end runs a release that this one cannot work with. */
    static final class OtherFormat extends IOException {
        OtherFormat(String message) {
            super(message);
        }
    }

    private static final int PROTOCOL = FormatVersion.current().number();
    private static final int NONCE_BYTES = 16;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Role role;
    private final Party self;
    private final ClusterSecret secret;
    private final ByteString ownNonce;
    private final CompletableFuture<Party> peer = new CompletableFuture<>();
    private @Nullable Challenge challenge;

    Handshake(Role role, Party self, ClusterSecret secret) {
        this.role = role;
        this.self = self;
        this.secret = secret;
        var nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        this.ownNonce = ByteString.copyFrom(nonce);
    }

    /** Completes on the channel's event loop, before any later frame is read. On failure the channel is closed. */
    CompletableFuture<Party> peer() {
        return peer;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var timeout = context.executor()
                .schedule(
                        () -> fail(
                                context,
                                new IOException("no handshake in time. Is it paused, or does only one end use TLS?")),
                        TIMEOUT.toNanos(),
                        NANOSECONDS);
        // The timer would keep all that a closed connection held, and no bound counts those.
        var _ = peer.whenComplete((_, _) -> timeout.cancel(false));
        if (role == Role.LISTENER) {
            send(
                    context,
                    Challenge.newBuilder()
                            .setProtocol(PROTOCOL)
                            .setLeastProtocol(FormatVersion.active().number())
                            .setNonce(ownNonce)
                            .build());
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
        if (peer.isDone() || frame.readByte() != FrameDecoder.HANDSHAKE) {
            throw new IOException("not a handshake");
        }
        var payload = frame.skipBytes(Long.BYTES).nioBuffer();
        if (role == Role.DIALLER && challenge == null) {
            challenge = Challenge.parseFrom(payload);
            checkProtocol(challenge.getLeastProtocol(), challenge.getProtocol());
            introduce(context, challenge.getNonce());
            return;
        }
        Introduction theirs = verify(ProvenIntroduction.parseFrom(payload));
        var party = new Party(NodeId.parse(theirs.getNode()), Address.parse(theirs.getAddress()));
        PeerTlsSession session = context.pipeline().get(PeerTlsSession.class);
        if (session != null) {
            session.admit(party.node().name(), context.channel());
        }
        if (role == Role.LISTENER) {
            context.channel().config().setOption(ChannelOption.IP_TOS, theirs.getTrafficClass());
            introduce(context, theirs.getNonce());
        }
        context.pipeline().get(FrameDecoder.class).trust();
        context.pipeline().remove(this);
        peer.complete(party);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(
                context,
                new IOException(
                        "it hung up during the handshake. Do both nodes have the same secret, and the same authority if any?"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(context, cause);
    }

    private void introduce(ChannelHandlerContext context, ByteString theirNonce) {
        ByteString introduction = Introduction.newBuilder()
                .setProtocol(PROTOCOL)
                .setLeastProtocol(FormatVersion.active().number())
                .setNonce(ownNonce)
                .setNode(self.node().toString())
                .setAddress(self.address().toString())
                .setTrafficClass(
                        Objects.requireNonNullElse(context.channel().config().getOption(ChannelOption.IP_TOS), 0))
                .build()
                .toByteString();
        var proof = ByteString.copyFrom(proof(role, theirNonce, introduction));
        send(
                context,
                ProvenIntroduction.newBuilder()
                        .setIntroduction(introduction)
                        .setProof(proof)
                        .build());
    }

    private Introduction verify(ProvenIntroduction proven) throws IOException {
        Role theirRole = role == Role.DIALLER ? Role.LISTENER : Role.DIALLER;
        byte[] expected = proof(theirRole, ownNonce, proven.getIntroduction());
        if (!MessageDigest.isEqual(expected, proven.getProof().toByteArray())) {
            throw new IOException("it does not hold the cluster's secret");
        }
        var introduction = Introduction.parseFrom(proven.getIntroduction());
        checkProtocol(introduction.getLeastProtocol(), introduction.getProtocol());
        return introduction;
    }

    private byte[] proof(Role prover, ByteString nonce, ByteString introduction) {
        return secret.sign(ByteString.copyFromUtf8(prover.name()).concat(nonce).concat(introduction));
    }

    private static void checkProtocol(int least, int newest) throws IOException {
        int ownLeast = FormatVersion.active().number();
        if (newest < ownLeast || (least == 0 ? newest : least) > PROTOCOL) {
            throw new OtherFormat(
                    "it speaks up to protocol %d, and this node those from %d to %d. Upgrade the older one"
                            .formatted(newest, ownLeast, PROTOCOL));
        }
    }

    private static void send(ChannelHandlerContext context, MessageLite message) {
        var _ = context.writeAndFlush(FrameDecoder.write(context.alloc().buffer(), FrameDecoder.HANDSHAKE, 0, message));
    }

    private void fail(ChannelHandlerContext context, Throwable cause) {
        if (peer.completeExceptionally(cause)) {
            var _ = context.close();
        }
    }
}
