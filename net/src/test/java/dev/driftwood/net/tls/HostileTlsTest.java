package dev.driftwood.net.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What TLS itself lets a stranger send, below everything that bounds requests and frames. */
class HostileTlsTest {
    private static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;
    private static final int RECORD_BYTES = 16_000;

    private final UnfinishedHandshakes handshakes = new UnfinishedHandshakes(32 << 20);

    private NodeCertificate files;
    private Tls tls;

    @BeforeEach
    void issue(@TempDir Path dir) throws IOException {
        files = new CertificateAuthority(dir)
                .issue("s0", List.of("localhost"), Instant.now().plusSeconds(3600));
        tls = new Tls("s0", files, Optional.empty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void aClientThatKeepsAskingForNewKeysIsHungUpOn(String protocol) throws IOException {
        var server = new EmbeddedChannel(forClient());
        EmbeddedChannel client = connect(client(protocol), server);

        for (int i = 0; i < 100 && server.isOpen(); i++) {
            askForNewKeys(client, server);
        }

        assertThat(server.isOpen()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void aClientMayChangeItsKeysAndSendAnyAmountOfData(String protocol) throws IOException {
        var server = new EmbeddedChannel(forClient());
        EmbeddedChannel client = connect(client(protocol), server);

        askForNewKeys(client, server);
        for (int i = 0; i < 2000; i++) {
            send(client, server);
        }

        assertThat(server.isOpen()).isTrue();
        assertThat(server.inboundMessages()).hasSize(2001);
        server.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPeerMayKeepChangingItsKeysOnlyOnceItIsAdmitted(boolean isAdmitted) throws IOException {
        PeerTlsSession listener = tls.forListener(ALLOCATOR, ImmediateExecutor.INSTANCE);
        var server = new EmbeddedChannel(listener);
        EmbeddedChannel peer = connect(tls.forDialler(ALLOCATOR, ImmediateExecutor.INSTANCE), server);
        if (isAdmitted) {
            listener.admit("s0", server);
        }

        for (int i = 0; i < 100 && server.isOpen(); i++) {
            askForNewKeys(peer, server);
        }

        assertThat(server.isOpen()).isEqualTo(isAdmitted);
        server.finishAndReleaseAll();
    }

    @Test
    void clientsLongHandshakesThatStallGiveWayToNewOnes() throws IOException {
        assertStalledHandshakesGiveWay(this::forClient, client("TLSv1.3"));
    }

    @Test
    void peersLongHandshakesThatStallGiveWayToNewOnes() {
        assertStalledHandshakesGiveWay(
                () -> tls.forListener(ALLOCATOR, ImmediateExecutor.INSTANCE),
                tls.forDialler(ALLOCATOR, ImmediateExecutor.INSTANCE));
    }

    @Test
    void aPeersHandshakeOutlastsHundredsOfLongOnesThatBeginAfterIt() {
        var peer = new EmbeddedChannel(tls.forDialler(ALLOCATOR, ImmediateExecutor.INSTANCE));
        PeerTlsSession listener = tls.forListener(ALLOCATOR, ImmediateExecutor.INSTANCE);
        var server = new EmbeddedChannel(listener);
        pass(peer, server);

        var stalled = new ArrayList<EmbeddedChannel>();
        for (int i = 0; i < 300; i++) {
            stalled.add(stall(tls.forListener(ALLOCATOR, ImmediateExecutor.INSTANCE)));
            // Their event loops let go of those that have been closed.
            stalled.forEach(EmbeddedChannel::runPendingTasks);
        }

        assertThat(server.isOpen()).isTrue();
        pass(server, peer);
        exchange(peer, server);
        assertThat(listener.handshakeFuture().isSuccess()).isTrue();
    }

    @Test
    void handshakesThatHaveEndedTakeNoRoom() throws IOException {
        var first = new EmbeddedChannel(forClient());
        EmbeddedChannel client = connect(client("TLSv1.3"), first);

        for (int i = 0; i < 300; i++) {
            EmbeddedChannel next = stall(forClient());
            assertThat(next.isOpen()).isTrue();
            next.finishAndReleaseAll();
        }

        send(client, first);
        assertThat(first.inboundMessages()).hasSize(1);
        first.finishAndReleaseAll();
    }

    private static void assertStalledHandshakesGiveWay(Supplier<SslHandler> port, SslHandler honest) {
        List<EmbeddedChannel> stalled =
                Stream.generate(() -> stall(port.get())).limit(100).toList();

        assertThat(stalled.stream().filter(EmbeddedChannel::isOpen).count() * RECORD_BYTES)
                .isBetween(1L, 1L << 20);
        assertThat(stalled.getLast().isOpen()).isTrue();
        connect(honest, new EmbeddedChannel(port.get()));
    }

    /** Sends the first half of a hello of 32 KB. */
    private static EmbeddedChannel stall(SslHandler port) {
        var server = new EmbeddedChannel(port);
        ByteBuf record = Unpooled.buffer().writeMedium(0x160303).writeShort(RECORD_BYTES);
        server.writeInbound(record.writeByte(1).writeMedium(2 * RECORD_BYTES).writeZero(RECORD_BYTES - 4));
        return server;
    }

    private SslHandler forClient() {
        return tls.forClient(ALLOCATOR, handshakes);
    }

    private SslHandler client(String protocol) throws IOException {
        return SslContextBuilder.forClient()
                .trustManager(files.authority().toFile())
                .protocols(protocol)
                .build()
                .newHandler(ALLOCATOR, "localhost", 443);
    }

    private static EmbeddedChannel connect(SslHandler session, EmbeddedChannel server) {
        var client = new EmbeddedChannel(session);
        exchange(client, server);
        assertThat(server.pipeline().get(SslHandler.class).handshakeFuture().isSuccess())
                .isTrue();
        return client;
    }

    /** That is a key update in TLS 1.3, and a renegotiation in 1.2. Data in between earns no further ones. */
    private static void askForNewKeys(EmbeddedChannel client, EmbeddedChannel server) throws IOException {
        client.pipeline().get(SslHandler.class).engine().beginHandshake();
        send(client, server);
    }

    private static void send(EmbeddedChannel client, EmbeddedChannel server) {
        client.writeOutbound(Unpooled.wrappedBuffer(new byte[1]));
        exchange(client, server);
    }

    private static void exchange(EmbeddedChannel client, EmbeddedChannel server) {
        while (server.isOpen() && !client.outboundMessages().isEmpty()) {
            pass(client, server);
            pass(server, client);
        }
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null && to.isOpen(); bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
