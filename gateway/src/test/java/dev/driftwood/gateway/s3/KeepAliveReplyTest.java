package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.StoreException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeepAliveReplyTest {
    private static final String SDK = CopyOperations.CALL_HEADER + ": one";
    private static final String COPY = CopySource.HEADER + ": box/source";
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** This is hundreds of times the silence. */
    private static final Duration LONG_WORK = Duration.ofMillis(200);

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private volatile Duration silence = Duration.ofNanos(100_000);
    private volatile Duration longestWork = PATIENCE.multipliedBy(2);
    private volatile boolean mayEnd;
    private volatile Api.Answer result =
            () -> XmlDocument.withoutNamespace("Done").toResponse().with("version", 1);
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        server = new HttpServer(
                new InetSocketAddress("127.0.0.1", 0), Optional.empty(), HttpLimits.within(64 << 20), this::handle);
    }

    @AfterEach
    void stop() {
        mayEnd = true;
        client.shutdownNow();
        server.close();
    }

    @ParameterizedTest
    @CsvSource({"PUT, /box/clip", "PUT, /box/clip?uploadId=1&partNumber=1", "POST, /box/clip?uploadId=1"})
    void anSdkHearsBlanksAndThenTheResult(String method, String target) throws Exception {
        assertThat(restAfterBlanks(method, target, 2)).isEqualTo("<Done></Done>");
    }

    @Test
    void orTheError() throws Exception {
        silence = Duration.ofMillis(20);
        result = () -> {
            throw new StoreException.Unavailable("no majority", null);
        };

        assertThat(restAfterBlanks("PUT", "/box/clip", 1)).isEqualTo("<Error><Code>ServiceUnavailable</Code></Error>");
    }

    @Test
    void anErrorThatItMightOverlookBreaksTheReplyOff() {
        result = () -> {
            throw Preconditions.failed();
        };

        assertThatIOException().isThrownBy(() -> restAfterBlanks("PUT", "/box/clip", 3000));
    }

    @Test
    void andSoDoesABug() {
        result = () -> {
            throw new IllegalStateException("on purpose");
        };

        assertThatIOException().isThrownBy(() -> restAfterBlanks("PUT", "/box/clip", 1));
    }

    @Test
    void aQuickCallKeepsItsStatusAndHeaders() throws IOException {
        silence = PATIENCE;
        mayEnd = true;
        try (var raw = new RawClient(server.address())) {
            assertThat(raw.head("PUT /box/clip HTTP/1.1", COPY, SDK).reply().headers())
                    .containsEntry("version", "1");
            result = () -> {
                throw Preconditions.failed();
            };
            assertThat(raw.head("PUT /box/clip HTTP/1.1", COPY, SDK).reply().status())
                    .isEqualTo(412);
        }
    }

    /** The first is no SDK, the second could not tell a reply that breaks off, and the third is no copy. */
    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.1\r\n" + COPY, "HTTP/1.0\r\n" + COPY + "\r\n" + SDK, "HTTP/1.1\r\n" + SDK})
    void andSoDoesASlowOneThatCouldTakeThe200ForSuccess(String head) throws IOException {
        longestWork = LONG_WORK;
        result = () -> {
            throw Preconditions.failed();
        };
        try (var raw = new RawClient(server.address())) {
            assertThat(raw.head("PUT /box/clip " + head).reply().status()).isEqualTo(412);
        }
    }

    @Test
    void aReplyThatOwesAVersionsIdDoesNotBeginEarly() throws IOException {
        var headers = new DefaultHttpHeaders().add(CopyOperations.CALL_HEADER, "one");
        var request =
                new Request("PUT", RequestTarget.parse("/box/key"), headers, 0, InputStream.nullInputStream(), () -> 0);

        assertThat(S3Operation.values())
                .filteredOn(operation -> KeepAliveReply.suits(operation, request, () -> true))
                .containsExactly(S3Operation.UPLOAD_PART_COPY);
    }

    /** The work ends once the client has had so many. */
    private String restAfterBlanks(String method, String target, int blanks) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + server.address().getPort() + target))
                .header(CopyOperations.CALL_HEADER, "one")
                .timeout(PATIENCE);
        if (method.equals("PUT")) {
            request.header(CopySource.HEADER, "box/source").PUT(BodyPublishers.noBody());
        } else {
            request.POST(BodyPublishers.ofString("<CompleteMultipartUpload/>"));
        }
        try (InputStream body =
                client.send(request.build(), BodyHandlers.ofInputStream()).body()) {
            String start = XmlDocument.DECLARATION + " ".repeat(blanks);
            assertThat(body.readNBytes(start.length())).asString(UTF_8).isEqualTo(start);
            mayEnd = true;
            return new String(body.readAllBytes(), UTF_8).stripLeading();
        }
    }

    private void handle(HttpExchange exchange) throws IOException {
        Request request = exchange.request();
        boolean suits = KeepAliveReply.suits(
                S3Operation.of(request, S3Resource.of(request.target().path())), request, () -> false);
        Api.Answer work = () -> {
            if (request.length() > 0) {
                request.readBody(100);
            }
            Deadline.after(longestWork).await(() -> mayEnd);
            return result.get();
        };
        new KeepAliveReply(exchange, UnaryOperator.identity(), suits ? silence : PATIENCE)
                .send(work, KeepAliveReplyTest::render);
    }

    private static Response render(RequestFailure failure) {
        var document =
                XmlDocument.withoutNamespace("Error").add("Code", failure.code().s3Name());
        return failure.toResponse(XmlDocument.CONTENT_TYPE, document.toBytes());
    }
}
