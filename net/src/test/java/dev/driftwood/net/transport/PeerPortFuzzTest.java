package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.wire.Challenge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Mutations of a real recorded session. {@code -Dfuzz.seeds=N} runs more of them. */
class PeerPortFuzzTest {
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 2000);
    private static final Rpc<StringValue, StringValue> VOTE =
            Rpc.of("vote", TrafficClass.CONSENSUS, StringValue.parser(), StringValue.parser());
    private static final StringValue BALLOT = StringValue.of("for s1");
    private static final ClusterSecret SECRET = new ClusterSecret("the cluster's own secret");
    private static final int BUDGET_BYTES = 1 << 22;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final AtomicInteger votes = new AtomicInteger();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final Transport peer = start("peer", new SimpleMeterRegistry());
    private final Transport node = start("node", meters);
    private final byte[] session;

    PeerPortFuzzTest() throws IOException, CallFailed {
        node.serve(VOTE, (ballot, _) -> {
            votes.incrementAndGet();
            return ballot;
        });
        try (var tap = new Relay(node.address())) {
            for (int i = 0; i < 3; i++) {
                peer.call(tap.address(), VOTE, BALLOT, Deadline.after(PATIENCE));
            }
            session = tap.overheard();
        }
        votes.set(0);
    }

    @AfterEach
    void stop() {
        peer.close();
        node.close();
    }

    @Test
    void noReplayOfAnOverheardSessionReachesAHandler() throws Exception {
        replay(session);
        replay(afterHandshake());
        for (int seed = 0; seed < SEEDS / 4; seed++) {
            replay(mutate(seed % 2 == 0 ? session : afterHandshake(), new Random(seed)));
        }

        assertThat(votes).hasValue(0);
        assertThat(peer.call(node.address(), VOTE, BALLOT, Deadline.after(PATIENCE)))
                .isEqualTo(BALLOT);
    }

    @Test
    void brokenFramesFromAPeerThatHoldsTheSecretCostNoMoreThanItsConnection() throws Exception {
        for (int seed = 0; seed < SEEDS; seed++) {
            try (var socket = connect()) {
                introduceOver(socket);
                sendAndHangUp(socket, mutate(afterHandshake(), new Random(seed)));
            }
        }

        assertThat(votes).as("calls that survived their mutation").hasPositiveValue();
        await().atMost(PATIENCE)
                .until(() -> meters.get("driftwood.transport.inbound")
                                .tag("lane", "consensus")
                                .gauge()
                                .value()
                        == 0);
        assertThat(peer.call(node.address(), VOTE, BALLOT, Deadline.after(PATIENCE)))
                .isEqualTo(BALLOT);
    }

    @Test
    void aPeerThatSpeaksALaterProtocolIsRefusedAndToldNothing() {
        var handshake = new Handshake(Handshake.Role.DIALLER, new Handshake.Party(peer.self(), peer.address()), SECRET);
        var dialler = new EmbeddedChannel(handshake);
        var challenge = Challenge.newBuilder().setProtocol(1000).build();

        dialler.writeInbound(FrameDecoder.write(Unpooled.buffer(), FrameDecoder.HANDSHAKE, 0, challenge)
                .skipBytes(Integer.BYTES));

        assertThat(handshake.peer().exceptionNow()).hasMessageContaining("protocol 1000");
        var refused = new RefusedPeers();
        var address = new Address("peer", 1);
        refused.noteHandshake(address, handshake.peer().exceptionNow());
        assertThat(refused.reasonFor(address).orElseThrow()).contains("protocol 1000");
        refused.noteHandshake(address, null);
        assertThat(refused.reasonFor(address)).as("once it has been upgraded").isEmpty();
        assertThat(dialler.outboundMessages()).isEmpty();
        assertThat(dialler.isOpen()).isFalse();
    }

    private byte[] afterHandshake() {
        return Arrays.copyOfRange(
                session, Integer.BYTES + ByteBuffer.wrap(session).getInt(), session.length);
    }

    private static byte[] mutate(byte[] original, Random random) {
        byte[] bytes = original.clone();
        for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
            int at = random.nextInt(bytes.length);
            int other = random.nextInt(bytes.length);
            int length = random.nextInt(bytes.length - Math.max(at, other) + 1);
            switch (random.nextInt(5)) {
                case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
                case 1 -> bytes[at] = (byte) random.nextInt(8);
                case 2 -> Arrays.fill(bytes, at, at + Math.min(length, 5), (byte) 0xff);
                case 3 -> System.arraycopy(bytes, other, bytes, at, length);
                default -> bytes = Arrays.copyOf(bytes, at + 1);
            }
        }
        return bytes;
    }

    private void replay(byte[] bytes) throws IOException {
        try (var socket = connect()) {
            sendAndHangUp(socket, bytes);
        }
    }

    private Socket connect() throws IOException {
        var socket = new Socket(node.address().host(), node.address().port());
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.setTcpNoDelay(true);
        return socket;
    }

    /** Has the real handshake answer the challenge, and leaves the socket to the test. */
    private void introduceOver(Socket socket) throws IOException {
        var in = new DataInputStream(socket.getInputStream());
        var dialler = new EmbeddedChannel(
                new Handshake(Handshake.Role.DIALLER, new Handshake.Party(peer.self(), peer.address()), SECRET));
        dialler.writeInbound(Unpooled.wrappedBuffer(in.readNBytes(in.readInt())));
        ByteBuf introduction = dialler.readOutbound();
        introduction
                .readBytes(socket.getOutputStream(), introduction.readableBytes())
                .release();
        dialler.finishAndReleaseAll();
    }

    private static void sendAndHangUp(Socket socket, byte[] bytes) throws IOException {
        try {
            socket.getOutputStream().write(bytes);
            socket.shutdownOutput();
            socket.getInputStream().readAllBytes();
        } catch (SocketException _) {
            // The node hung up first.
        }
    }

    private Transport start(String name, MeterRegistry registry) throws IOException {
        var anyPort = new Address("127.0.0.1", 0);
        var settings = new Transport.Settings(anyPort, anyPort, SECRET, BUDGET_BYTES);
        return new Transport(new NodeId(name, 1), settings, _ -> Optional.empty(), registry);
    }
}
