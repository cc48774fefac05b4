package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.gateway.http.RawClient.Reply;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpServerTest {
    private static final int MIB = 1 << 20;
    private static final Duration BRIEF = Duration.ofMillis(200);
    private static final Duration LONG = Duration.ofHours(1);

    /** Far more than the kernel's buffers on both sides of a connection can hold. */
    private static final long HUGE = 256L * MIB;

    private final List<AutoCloseable> opened = new ArrayList<>();

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable resource : opened.reversed()) {
            resource.close();
        }
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrderOnOneConnection() throws IOException {
        RawClient client = connect(serve(HttpServerTest::echo));
        var requests = new StringBuilder();
        for (int i = 100; i < 600; i++) {
            requests.append("PUT /" + i + " HTTP/1.1\r\nContent-Length: 3\r\n\r\n" + i);
        }
        client.send(requests.toString());

        for (int i = 100; i < 600; i++) {
            assertThat(client.reply().body()).isEqualTo("/" + i + ":" + i);
        }
    }

    @Test
    void aRefusalIsRepeatedWithoutTheHandlerOnlyForALikeRequestThatIsNext() throws IOException {
        var handled = new CompletableFuture<Thread>();
        var bothQueued = new CompletableFuture<Boolean>();
        RawClient client = connect(serve(exchange -> {
            handled.complete(Thread.currentThread());
            byte[] body = exchange.request().body().readAllBytes();
            if (body[0] == 'p') {
                bothQueued.join();
            }
            exchange.send(Response.of(429, "text/plain", body).repeatedBy((_, next) -> {
                if (next.equals("p")) {
                    // The event loop runs this once it has decoded all of the read that brought "p".
                    ThreadExecutorMap.currentExecutor().execute(() -> bothQueued.complete(true));
                    return Optional.empty();
                }
                return Optional.of(("quick " + next).getBytes(ISO_8859_1));
            }));
        }));
        String post = "POST /a HTTP/1.1\r\nAuthorization: one\r\nContent-Length: 1\r\n\r\n";
        List<String> replies = new ArrayList<>();
        for (String requests :
                List.of(post + 1, post + 2, post + "p" + post + 3, post + 4, post.replace("one", "two") + 5)) {
            client.send(requests);
            for (int i = 0; i < requests.length() / post.length(); i++) {
                replies.add(client.reply().body());
            }
            while (handled.join().getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
        }

        assertThat(replies).containsExactly("1", "quick 2", "p", "3", "quick 4", "5");
    }

    @Test
    void theClientsClockStandsStillWhileWhatItSentIsWaitingToBeRead() throws IOException {
        RawClient client = connect(serve(exchange -> {
            Request request = exchange.request();
            var _ = request.body().read();
            long before = request.clientsClock().getAsLong();
            var _ = request.body().read();
            exchange.send(Response.empty(request.clientsClock().getAsLong() == before ? 200 : 500));
        }));

        assertThat(client.send("PUT /a HTTP/1.1\r\nContent-Length: 2\r\n\r\nab")
                        .reply()
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aChunkedBodyArrivesWhole() throws IOException {
        RawClient client = connect(serve(HttpServerTest::echo));
        client.head("PUT /a HTTP/1.1", "Transfer-Encoding: chunked").send("3\r\nabc\r\n2\r\nde\r\n0\r\n\r\n");

        assertThat(client.reply().body()).isEqualTo("/a:abcde");
    }

    @Test
    void aClientThatHasStoppedSendingStillGetsItsAnswer() throws IOException {
        RawClient client = connect(serve(HttpServerTest::echo));

        assertThat(client.head("GET /a HTTP/1.0").stopSending().reply().body()).isEqualTo("/a:");
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void theAnswerToHeadHasALengthButNoBody() throws IOException {
        RawClient client = connect(serve(HttpServerTest::echo));

        assertThat(client.head("HEAD /abc HTTP/1.1").replyHead().headers()).containsEntry("content-length", "5");
        assertThat(client.head("GET /d HTTP/1.1").reply().body()).isEqualTo("/d:");
    }

    @Test
    void aBodyIsAskedForOnlyWhenTheHandlerReadsIt() throws IOException {
        String[] head = {"PUT /a HTTP/1.1", "Expect: 100-continue", "Content-Length: 2"};
        RawClient welcome = connect(serve(HttpServerTest::echo)).head(head);
        RawClient unwelcome = connect(serve(HttpServerTest::refuse)).head(head);

        assertThat(welcome.reply().status()).isEqualTo(100);
        assertThat(welcome.send("hi").reply().body()).isEqualTo("/a:hi");
        assertThat(unwelcome.reply().status()).isEqualTo(403);
        assertThat(unwelcome.isClosedByServer()).isTrue();
    }

    @Test
    void anUnreadBodyIsNeverTakenForARequest() throws IOException {
        RawClient client = connect(serve(exchange -> {
            if (exchange.method().equals("PUT")) {
                refuse(exchange);
            } else {
                echo(exchange);
            }
        }));
        String smuggled = "GET /smuggled HTTP/1.1\r\n\r\n";
        client.send("PUT /a HTTP/1.1\r\nContent-Length: " + smuggled.length() + "\r\n\r\n" + smuggled);

        assertThat(client.reply().status()).isEqualTo(403);
        assertThat(client.head("GET /next HTTP/1.1").reply().body()).isEqualTo("/next:");
    }

    @Test
    void aClientThatSendsEverythingBeforeItListensStillLearnsOfARefusal() throws IOException {
        RawClient client = connect(serve(HttpServerTest::refuse));
        client.head("PUT /a HTTP/1.1", "Content-Length: " + 32 * MIB).send(new byte[32 * MIB]);

        Reply reply = client.reply();
        assertThat(reply.status()).isEqualTo(403);
        assertThat(reply.headers()).containsEntry("connection", "close");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 10\r\n\r\n12345",
                "Transfer-Encoding: chunked\r\n\r\n5\r\n12345\r\n",
                "Transfer-Encoding: chunked\r\n\r\n5\r\n12345\r\nnonsense\r\n\r\n"
            })
    void aBodyThatBreaksOffNeverLooksComplete(String rest) throws IOException {
        RawClient client = connect(serve(HttpServerTest::echo));

        assertThat(client.send("PUT /a HTTP/1.1\r\n" + rest)
                        .stopSending()
                        .reply()
                        .body())
                .isEqualTo("INCOMPLETE_BODY");
    }

    @Test
    void aSlowHandlerSlowsTheSenderDownAndLosesNothing() throws Exception {
        var proceed = new CompletableFuture<Boolean>();
        var received = new CompletableFuture<Long>();
        HttpServer server = serve(exchange -> {
            var body = exchange.request().body();
            body.skipNBytes(1);
            proceed.join();
            received.complete(1 + body.transferTo(OutputStream.nullOutputStream()));
        });
        try (var socket = SocketChannel.open(server.address())) {
            socket.write(ISO_8859_1.encode("PUT /a HTTP/1.1\r\nContent-Length: " + HUGE + "\r\n\r\n"));
            long sent = sendUntilStalled(socket);
            assertThat(sent).isLessThan(HUGE / 4);

            proceed.complete(true);
            while (sent < HUGE) {
                sent += socket.write(ByteBuffer.allocate((int) Math.min(MIB, HUGE - sent)));
            }
            assertThat(received.get()).isEqualTo(HUGE);
        }
    }

    @Test
    void aClientThatDoesNotReadHoldsTheWriterBackAndIsThenDropped() throws Exception {
        var written = new AtomicLong();
        var failure = new CompletableFuture<IOException>();
        HttpServer server = serve(new HttpLimits(10, LONG, LONG, BRIEF, LONG), exchange -> {
            try {
                exchange.send(Response.streamed(200, HUGE, body -> {
                    while (written.getAndAdd(MIB) < HUGE) {
                        body.write(ByteBuffer.allocate(MIB));
                    }
                }));
            } catch (IOException e) {
                failure.complete(e);
            }
        });
        connect(server).head("GET /a HTTP/1.1");

        assertThat(failure.get()).isInstanceOf(SocketTimeoutException.class);
        assertThat(written.get()).isLessThan(HUGE / 4);
    }

    @Test
    void smallResponsesThatFillTheSocketArriveWholeAndInOrder() throws Exception {
        int count = 2000;
        int repeats = 1500;
        var writer = new CompletableFuture<Thread>();
        RawClient client = connect(serve(exchange -> {
            writer.complete(Thread.currentThread());
            exchange.send(Response.of(
                    200, "text/plain", exchange.rawPath().repeat(repeats).getBytes(ISO_8859_1)));
        }));
        for (int i = 0; i < count; i++) {
            client.head("GET /" + i + " HTTP/1.1");
        }
        // Only the wait for room in the socket has no timeout of the thread's own.
        while (writer.get().getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        for (int i = 0; i < count; i++) {
            assertThat(client.reply().body()).isEqualTo(("/" + i).repeat(repeats));
        }
    }

    @Test
    void aResponseThatEndsEarlyEndsItsConnection() throws IOException {
        RawClient client = connect(serve(
                exchange -> exchange.send(Response.streamed(200, 10, body -> body.write(ByteBuffer.allocate(4))))));

        assertThatThrownBy(() -> client.head("GET /a HTTP/1.1").reply()).isInstanceOf(EOFException.class);
    }

    @Test
    void anUnfinishedHeadAnIdleConnectionAndAStalledBodyAreEachTimedOut() throws IOException {
        RawClient dribbling = connect(serve(new HttpLimits(10, LONG, BRIEF, LONG, LONG), HttpServerTest::echo));
        RawClient idle = connect(serve(new HttpLimits(10, BRIEF, LONG, LONG, LONG), HttpServerTest::echo));
        RawClient stalled = connect(serve(new HttpLimits(10, LONG, LONG, BRIEF, LONG), HttpServerTest::echo));

        assertThat(dribbling.send("GET /a HTTP/1.1\r\nHost: x\r\n").reply().status())
                .isEqualTo(408);
        assertThat(dribbling.isClosedByServer()).isTrue();
        assertThat(idle.isClosedByServer()).isTrue();
        assertThat(stalled.head("PUT /a HTTP/1.1", "Content-Length: 2")
                        .send("h")
                        .reply()
                        .body())
                .isEqualTo("REQUEST_TIMEOUT");
    }

    @Test
    void oversizedAndAmbiguousHeadsAreRefused() throws IOException {
        HttpServer server = serve(HttpServerTest::echo);
        String huge = "x".repeat(100_000);

        assertThat(statusOf(server, "GET /" + huge + " HTTP/1.1")).isEqualTo(414);
        assertThat(statusOf(server, "GET / HTTP/1.1", "X: " + huge)).isEqualTo(431);
        assertThat(statusOf(server, "PUT / HTTP/1.1", "Content-Length: -1")).isEqualTo(400);
        assertThat(statusOf(server, "PUT / HTTP/1.1", "Content-Length: 1", "Content-Length: 2"))
                .isEqualTo(400);
        assertThat(statusOf(server, "PUT / HTTP/1.1", "Content-Length: 1", "Transfer-Encoding: chunked"))
                .isEqualTo(400);
        assertThat(statusOf(server, "PUT / HTTP/1.1", "Transfer-Encoding: gzip"))
                .isEqualTo(400);
    }

    @Test
    void garbageClosesThatConnectionAndNothingMore() throws IOException {
        HttpServer server = serve(HttpServerTest::echo);
        RawClient bystander = connect(server);
        var random = new Random(1);
        for (int i = 0; i < 200; i++) {
            var garbage = new byte[10_000];
            random.nextBytes(garbage);
            try (var vandal = new RawClient(server.address())) {
                assertThat(vandal.send(garbage).reply().status()).isBetween(400, 431);
                assertThat(vandal.isClosedByServer()).isTrue();
            }
        }

        assertThat(bystander.head("GET /a HTTP/1.1").reply().body()).isEqualTo("/a:");
    }

    @Test
    void aConnectionOverTheLimitIsClosedAndTheOthersAreServed() throws IOException {
        HttpServer server = serve(new HttpLimits(1, LONG, LONG, LONG, LONG), HttpServerTest::echo);
        RawClient first = connect(server);
        first.head("GET /a HTTP/1.1").reply();

        assertThat(connect(server).isClosedByServer()).isTrue();
        assertThat(first.head("GET /b HTTP/1.1").reply().body()).isEqualTo("/b:");
    }

    private static void echo(HttpExchange exchange) throws IOException {
        try {
            Request request = exchange.request();
            String text = request.target().path() + ":" + new String(request.readBody(MIB), ISO_8859_1);
            exchange.send(Response.of(200, "text/plain", text.getBytes(ISO_8859_1)));
        } catch (RequestFailure failure) {
            exchange.send(failure.toResponse("text/plain", failure.code().name().getBytes(ISO_8859_1)));
        }
    }

    private static void refuse(HttpExchange exchange) throws IOException {
        exchange.send(Response.empty(403));
    }

    private static long sendUntilStalled(SocketChannel socket) throws IOException {
        long sent = 0;
        try (var selector = Selector.open()) {
            socket.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
            while (sent < HUGE && selector.select(_ -> {}, BRIEF.toMillis()) > 0) {
                sent += socket.write(ByteBuffer.allocate(MIB));
            }
        }
        socket.configureBlocking(true);
        return sent;
    }

    private int statusOf(HttpServer server, String... head) throws IOException {
        return connect(server).head(head).reply().status();
    }

    private HttpServer serve(HttpHandler handler) throws IOException {
        return serve(new HttpLimits(1000, LONG, LONG, LONG, LONG), handler);
    }

    private HttpServer serve(HttpLimits limits, HttpHandler handler) throws IOException {
        var server = new HttpServer(
                new InetSocketAddress("127.0.0.1", 0),
                Optional.empty(),
                limits,
                handler,
                () -> false,
                new RecentRefusals(new VirtualClock(0)));
        opened.add(server);
        return server;
    }

    private RawClient connect(HttpServer server) throws IOException {
        var client = new RawClient(server.address());
        opened.add(client);
        return client;
    }
}
