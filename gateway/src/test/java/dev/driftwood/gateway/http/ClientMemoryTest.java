package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever a client makes a connection hold is charged, and is taken back if it makes no progress while others wait. */
@Timeout(120)
class ClientMemoryTest {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;
    private static final Duration BRIEF = Duration.ofMillis(50);
    private static final Duration LONG = Duration.ofHours(1);

    /** More than the kernel's buffers take of it. Strangers have room for one, and those with keys for one more. */
    private static final byte[] REPLY = new byte[30 * MIB];

    private static final int STEADY_BYTES_A_SECOND = 128 * KIB;
    private static final long MEMORY = 150L * MIB;

    private final List<AutoCloseable> opened = new ArrayList<>();
    private final Budget uploads = Budget.forClients("uploads", 2 * KIB, KIB);
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    @AfterEach
    void closeAll() throws Exception {
        ended.complete(true);
        for (AutoCloseable resource : opened.reversed()) {
            resource.close();
        }
    }

    @Test
    void tooManyHeadersOrParametersAreRefused() throws IOException {
        HttpServer server = serve(100, MEMORY, LONG);

        assertThat(connect(server)
                        .head("GET / HTTP/1.1" + "\r\na:b".repeat(5000))
                        .reply()
                        .status())
                .isEqualTo(431);
        assertThat(connect(server)
                        .head("GET /?" + "a&".repeat(4000) + " HTTP/1.1")
                        .reply()
                        .status())
                .isEqualTo(400);
        assertThat(connect(server)
                        .head("GET / HTTP/1.1" + "\r\na:b".repeat(1000))
                        .reply()
                        .status())
                .isEqualTo(200);
    }

    /** A bar stands for the end of a line. Each least charge is about what that request takes on the heap. */
    @ParameterizedTest
    @CsvSource({
        "GET /wait HTTP/1.1|, a:b|, 1000, |, 140",
        "GET /wait HTTP/1.1|, a:b|, 1000, c, 140",
        "GET /wait?, a&, 250, ' HTTP/1.1||', 16",
        "GET /wait HTTP/1.1||, GET / HTTP/1.1||, 1000, '', 100",
        "PUT /wait HTTP/1.1|Transfer-Encoding: chunked||, 1|a|, 1000, '', 100",
        "PUT /wait HTTP/1.1|Transfer-Encoding: chunked||0|, a:b|, 1000, c, 140",
        "PUT /form HTTP/1.1|Content-Length: 99999||, a, 24000, '', 48"
    })
    void whatARequestMakesTheNodeHoldIsChargedUntilItsConnectionEnds(
            String start, String repeated, int times, String end, int leastKib) throws IOException {
        HttpServer server = serve(100, MEMORY, LONG);
        RawClient stranger = connect(server).send((start + repeated.repeat(times) + end).replace("|", "\r\n"));

        await(() -> server.heldBytes() >= (long) leastKib * KIB);

        stranger.close();
        ended.complete(true);
        await(() -> server.heldBytes() == 0);
    }

    @Test
    void headsThatFindNoRoomAreRefusedAndOrdinaryOnesAreStillServed() throws IOException {
        HttpServer server = serve(100, 3 * MIB, LONG);
        String head = "PUT /form HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9" + "\r\na:b".repeat(1000);

        int held = 0;
        RawClient.Reply reply = connect(server).head(head).reply();
        while (reply.status() == 100) {
            assertThat(++held).isLessThan(8);
            reply = connect(server).head(head).reply();
        }

        assertThat(reply.status()).isEqualTo(503);
        assertThat(reply.headers()).containsKeys("retry-after", "x-amz-request-id");
        assertThat(connect(server).head("GET / HTTP/1.1").reply().status()).isEqualTo(200);
    }

    @Test
    void unreadRepliesAreBoundedAndStrangersHoldOnlyAPart() throws IOException {
        HttpServer server = serve(100, MEMORY, LONG);

        assertThat(statusOf(server, "GET /large HTTP/1.1")).isEqualTo(200);
        assertThat(statusOf(server, "GET /large HTTP/1.1")).isEqualTo(503);
        assertThat(statusOf(server, "GET /large HTTP/1.1", "Key: 1")).isEqualTo(200);
        assertThat(statusOf(server, "GET /large HTTP/1.1", "Key: 1")).isEqualTo(503);
        assertThat(statusOf(server, "GET / HTTP/1.1")).isEqualTo(200);
    }

    @Test
    void aRequestThatMayHaveAppliedIsNotCalledRefusedForWantOfRoomForItsReply() throws IOException {
        HttpServer server = serve(100, MEMORY, LONG);
        assertThat(statusOf(server, "GET /large HTTP/1.1")).isEqualTo(200);

        RawClient.Reply reply = connect(server).head("POST /large HTTP/1.1").reply();

        assertThat(reply.body()).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(reply.headers()).containsEntry("location", "/record");
    }

    @Test
    void aReplyThatIsNotReadGivesWay() throws IOException {
        HttpServer server = serve(100, MEMORY, BRIEF);
        RawClient silent = connect(server).head("GET /large HTTP/1.1");
        RawClient next = connect(server);
        await(() -> server.heldBytes() > REPLY.length);

        for (Deadline end = Deadline.after(Duration.ofMinutes(1));
                next.head("GET /large HTTP/1.1").reply().status() != 200; ) {
            assertThat(end.pause(BRIEF)).isTrue();
        }

        assertThatThrownBy(silent::reply).isInstanceOf(IOException.class);
    }

    /** It reads for longer than any credit and patience last, and all of that within one write of the handler. */
    @Test
    void aDownloadThatKeepsUpIsNotCutHoweverLargeItsPieces() throws IOException {
        HttpServer server = serve(100, MEMORY, Duration.ofSeconds(2));
        RawClient steady = connect(server).head("GET /download HTTP/1.1");
        assertThat(steady.replyHead().status()).isEqualTo(200);
        int read = 0;

        for (long start = System.nanoTime(); read < 8 * STEADY_BYTES_A_SECOND; ) {
            int due = (int) (Duration.ofNanos(System.nanoTime() - start).toMillis() * STEADY_BYTES_A_SECOND / 1000);
            steady.skip(due - read);
            read = due;
            assertThat(uploads.take(2 * KIB, Deadline.after(BRIEF))).isEmpty();
        }

        steady.skip(REPLY.length - read);
    }

    @Test
    void aDownloadThatStopsGivesWay() throws IOException {
        HttpServer server = serve(100, MEMORY, BRIEF);
        RawClient stopped = connect(server).head("GET /download HTTP/1.1");
        assertThat(stopped.replyHead().status()).isEqualTo(200);

        assertThat(uploads.take(2 * KIB, Deadline.after(Duration.ofMinutes(1)))).isPresent();
        assertThatThrownBy(() -> stopped.skip(REPLY.length)).isInstanceOf(IOException.class);
    }

    @Test
    void aSmallPieceOfABodyThatHasToWaitLetsGoOfItsReceiveBuffer() {
        var channel = new EmbeddedChannel();
        var inbox = new InboundMessageQueue(channel, new ClientMemoryAccount(channel, uploads, LONG));
        channel.pipeline().addLast(inbox);
        ByteBuf received =
                Unpooled.buffer(InboundMessageQueue.WIDE_WINDOW_BYTES).writeByte('x');

        channel.writeInbound(
                new DefaultHttpContent(Unpooled.buffer().writeByte('x')), new DefaultHttpContent(received));

        assertThat(received.refCnt()).isZero();
        inbox.discard();
    }

    /** The room that it gives back is of no use to it as a stranger, which stands in for losing that room to another. */
    @Test
    void whatAConnectionStillHoldsStaysChargedWhenItReleasesTheRest() {
        Budget budget = Budget.forClients("held", 256 * KIB, 64 * KIB);
        var client = new ClientMemoryAccount(new EmbeddedChannel(), budget, LONG);
        client.setStranger(false);
        assertThat(client.hold(128 * KIB)).isTrue();
        assertThat(new ClientMemoryAccount(new EmbeddedChannel(), budget, LONG).hold(72 * KIB))
                .isTrue();
        long chargedToTheOther = budget.bytesUsedByStrangers();
        client.setStranger(true);

        client.release(64 * KIB);

        assertThat(budget.usedBytes()).as("bytes charged").isEqualTo(chargedToTheOther + 56 * KIB);
        client.close();
        assertThat(budget.usedBytes()).isEqualTo(chargedToTheOther);
    }

    /** No connection's thread runs here, as on a node whose event loops are busy. */
    @Test
    void connectionsThatHaveGivenWayMakeNoMoreRoomWhileTheyStillHoldTheirMemory() {
        Budget budget = Budget.forClients("held", 2 * MIB, MIB);
        var holders = new ArrayList<ClientMemoryAccount>();
        for (int i = 0; i < 100; i++) {
            var overdue = new ClientMemoryAccount(new EmbeddedChannel(), budget, LONG.negated());
            overdue.beginWait();
            if (overdue.hold(136 * KIB)) {
                holders.add(overdue);
            }
        }

        assertThat(holders).hasSizeBetween(9, 13);

        holders.forEach(ClientMemoryAccount::close);
        assertThat(budget.usedBytes()).isZero();
        var last = new ClientMemoryAccount(new EmbeddedChannel(), budget, LONG.negated());
        last.beginWait();
        assertThat(last.hold(MIB)).isTrue();
        assertThat(new ClientMemoryAccount(new EmbeddedChannel(), budget, LONG).hold(MIB))
                .isTrue();
    }

    @Test
    void anUploadThatTricklesGivesWay() throws IOException {
        HttpServer server = serve(100, MEMORY, Duration.ofSeconds(1));
        RawClient trickling = connect(server).head("PUT /upload HTTP/1.1", "Content-Length: 99999");
        await(() -> uploads.usedBytes() > 0);
        Thread.ofVirtual().start(() -> {
            try {
                while (Deadline.after(LONG).pause(BRIEF)) {
                    trickling.send("x");
                }
            } catch (IOException _) {
                // It has given way.
            }
        });

        assertThat(statusOf(server, "PUT /upload HTTP/1.1")).isEqualTo(200);
        assertThat(trickling.isClosedByServer()).isTrue();
    }

    @Test
    void aSilentStrangerGivesUpItsConnectionWhenThereAreNoMore() throws IOException {
        HttpServer server = serve(1, MEMORY, Duration.ZERO);
        RawClient silent = connect(server).head("PUT /form HTTP/1.1", "Expect: 100-continue", "Content-Length: 9");
        assertThat(silent.reply().status()).isEqualTo(100);

        await(() -> {
            try {
                return statusOf(server, "GET / HTTP/1.1") == 200;
            } catch (IOException _) {
                return false;
            }
        });

        assertThat(silent.isClosedByServer()).isTrue();
    }

    @Test
    void strangersWhoKeepAskingCannotKeepTheLastConnections() throws IOException {
        HttpServer server = serve(8, MEMORY, LONG);
        for (int i = 0; i < 7; i++) {
            assertThat(connect(server).head("GET / HTTP/1.1").reply().headers()).doesNotContainKey("connection");
        }
        RawClient last = connect(server);

        assertThat(last.head("GET / HTTP/1.1", "Key: 1").reply().headers()).doesNotContainKey("connection");
        assertThat(last.head("GET / HTTP/1.1").reply().headers()).containsEntry("connection", "close");
    }

    private void handle(HttpExchange exchange) throws IOException {
        try {
            Request request = exchange.request();
            if (request.header("Key").isPresent()) {
                exchange.noteKey();
            }
            switch (request.target().path()) {
                case "/wait" -> ended.join();
                case "/form" -> request.readStart(24 * KIB);
                case "/upload" -> {
                    try (var _ = uploads.take(KIB, Deadline.after(Duration.ofSeconds(30)))
                            .orElseThrow(RequestFailure::noMemory)) {
                        request.body().transferTo(OutputStream.nullOutputStream());
                    }
                }
                case "/download" -> {
                    try (var _ = uploads.tryTake(KIB).orElseThrow()) {
                        exchange.send(Response.streamed(200, REPLY.length, body -> body.write(ByteBuffer.wrap(REPLY))));
                    }
                    return;
                }
                default -> {}
            }
            byte[] body = request.target().path().equals("/large") ? REPLY : new byte[1];
            exchange.send(Response.of(200, "text/plain", body).with("Location", "/record"));
        } catch (RequestFailure failure) {
            exchange.send(failure.toResponse("text/plain", failure.code().name().getBytes(ISO_8859_1)));
        }
    }

    private static void await(BooleanSupplier condition) {
        Deadline end = Deadline.after(Duration.ofSeconds(30));
        while (!condition.getAsBoolean()) {
            assertThat(end.pause(BRIEF)).as("it came true in time").isTrue();
        }
    }

    private int statusOf(HttpServer server, String... head) throws IOException {
        return connect(server).head(head).replyHead().status();
    }

    private HttpServer serve(int connections, long memoryBytes, Duration patience) throws IOException {
        var limits = new HttpLimits(connections, memoryBytes, LONG, LONG, LONG, LONG, patience);
        var server = new HttpServer(new InetSocketAddress("127.0.0.1", 0), Optional.empty(), limits, this::handle);
        opened.add(server);
        return server;
    }

    private RawClient connect(HttpServer server) throws IOException {
        var client = new RawClient(server.address());
        opened.add(client);
        return client;
    }
}
