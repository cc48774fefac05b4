package dev.driftwood.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.gateway.http.HttpHandler;
import dev.driftwood.gateway.http.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientPortTest {
    private final ClientPort port = new ClientPort(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Optional.empty(),
            1 << 20,
            MonotonicClock.SYSTEM);
    private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
    private final CompletableFuture<Boolean> mayGoOn = new CompletableFuture<>();

    @AfterEach
    void close() {
        mayGoOn.complete(true);
        port.close();
    }

    @ParameterizedTest
    @CsvSource({"GET, 503, true", "HEAD, 503, false", "PUT, 504, true", "POST, 504, true"})
    void aRequestUnderWayGetsAnErrorAndNeverTheOldMembersAnswer(String method, int status, boolean hasBody)
            throws IOException {
        try (Socket client = connectTo(exchange -> {
            pause();
            exchange.send(saying("stale"));
        })) {
            send(client, method, "");
            begun.join();

            withdraw();
            mayGoOn.complete(true);

            String heard = hear(client);
            assertThat(heard).startsWith("HTTP/1.1 " + status).doesNotContain("stale");
            assertThat(heard.contains("starting afresh")).isEqualTo(hasBody);
        }
    }

    @Test
    void betweenTwoMembersRequestsAreRefusedAndConnectionsKept() throws IOException {
        try (Socket idle = connectTo(exchange -> exchange.send(saying("old")))) {
            withdraw();
            try (var between = new Socket(idle.getInetAddress(), idle.getPort())) {
                send(between, "PUT", "Connection: close\r\n");
                assertThat(hear(between)).startsWith("HTTP/1.1 503").contains("Nothing was done");
            }
            var _ = port.serve(exchange -> exchange.send(saying("new")), () -> false);

            send(idle, "GET", "Connection: close\r\n");
            assertThat(hear(idle)).startsWith("HTTP/1.1 200").endsWith("new");
        }
    }

    @Test
    void aResponseThatDoesNotEndIsCutShort() throws IOException {
        try (Socket client = connectTo(exchange -> exchange.send(Response.streamed(200, 8, body -> {
            body.write(ByteBuffer.wrap("half".getBytes(UTF_8)));
            pause();
        })))) {
            send(client, "GET", "");
            begun.join();

            withdraw();

            assertThat(hear(client)).startsWith("HTTP/1.1 200").endsWith("half");
        }
    }

    private void pause() {
        begun.complete(true);
        mayGoOn.join();
    }

    private void withdraw() {
        port.withdraw((failure, _) ->
                failure.toResponse("text/plain", failure.explanation().getBytes(UTF_8)));
    }

    private Socket connectTo(HttpHandler member) throws IOException {
        InetSocketAddress address = port.serve(member, () -> false).address();
        return new Socket(address.getAddress(), address.getPort());
    }

    private static Response saying(String text) {
        return Response.of(200, "text/plain", text.getBytes(UTF_8));
    }

    private static void send(Socket client, String method, String headers) throws IOException {
        client.getOutputStream()
                .write((method + " /box/key HTTP/1.1\r\nHost: node\r\n" + headers + "\r\n").getBytes(UTF_8));
    }

    private static String hear(Socket client) throws IOException {
        client.setSoTimeout(60_000);
        return new String(client.getInputStream().readAllBytes(), UTF_8);
    }
}
