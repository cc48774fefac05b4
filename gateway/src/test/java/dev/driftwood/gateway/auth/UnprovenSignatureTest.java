package dev.driftwood.gateway.auth;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.gateway.http.BlockInputStream;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A signature that covers an undeclared body is a stranger's until that body has come. */
class UnprovenSignatureTest {
    private static final int NAMES = 1000;
    private static final int LEAST_BYTES_OF_A_STRING = 40;

    private final Authenticator authenticator = new Authenticator(
            new Credentials("token", "owner", "secret"),
            _ -> Optional.empty(),
            new UrlLifetime(Duration.ofDays(1)),
            InstantSource.system());
    private HttpServer server;
    private volatile long heldWhileWaiting;

    @BeforeEach
    void start() throws IOException {
        server = new HttpServer(
                new InetSocketAddress("127.0.0.1", 0), Optional.empty(), HttpLimits.within(64 << 20), this::handle);
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void itsNamesAreChargedWhileItsBodyIsAwaited() throws IOException {
        String names = IntStream.range(0, NAMES).mapToObj(Integer::toString).collect(joining(";"));
        try (var client = new RawClient(server.address())) {
            int status = client.head(
                            "POST /box HTTP/1.1",
                            "x-amz-date: 20270105T000000Z",
                            "Authorization: AWS4-HMAC-SHA256 Credential=a/20270105/r/s3/aws4_request,"
                                    + "Signature=0,SignedHeaders=host;" + names)
                    .reply()
                    .status();

            assertThat(status).isEqualTo(403);
        }
        assertThat(heldWhileWaiting).isGreaterThan(NAMES * LEAST_BYTES_OF_A_STRING);
    }

    private void handle(HttpExchange exchange) throws IOException {
        var body = new BlockInputStream() {
            @Override
            protected int readBlock(byte[] destination, int offset, int length) {
                heldWhileWaiting = server.heldBytes();
                return -1;
            }
        };
        try {
            var _ = authenticator.authenticate(exchange.request().withBody(0, body));
        } catch (RequestFailure _) {
            exchange.send(Response.empty(403));
        }
    }
}
