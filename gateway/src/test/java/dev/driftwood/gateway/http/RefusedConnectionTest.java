package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RefusedConnectionTest {
    private static final int CONNECTIONS = 16;
    private static final Duration LONG = Duration.ofMinutes(1);

    private final List<Socket> clients = new ArrayList<>();
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();

    @AfterEach
    void close() throws IOException {
        over.complete(true);
        for (Socket client : clients) {
            client.close();
        }
    }

    @Test
    void aConnectionWithinTheLimitIsToldThatRepliesHoldItsMemory() throws IOException {
        var limits = new HttpLimits(
                CONNECTIONS, CONNECTIONS * HttpLimits.BUDGET_FOR_EACH_CONNECTION, LONG, LONG, LONG, LONG, LONG);
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (var server = new HttpServer(address, Optional.empty(), limits, this::answer)) {
            String status = statusOnANewConnection(server, "/held");
            assertThat(status).endsWith("200");

            while (status.endsWith("200") && clients.size() < CONNECTIONS) {
                status = statusOnANewConnection(server, "/small");
            }

            assertThat(status).isEqualTo("HTTP/1.1 503");
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        Response held = Response.streamed(200, 2, body -> {
                    body.write(ByteBuffer.allocate(1));
                    over.join();
                })
                .with("X-Large", "x".repeat(30_000));
        exchange.send(exchange.rawPath().equals("/held") ? held : Response.empty(200));
    }

    private String statusOnANewConnection(HttpServer server, String path) throws IOException {
        var client = new Socket(server.address().getAddress(), server.address().getPort());
        clients.add(client);
        client.setSoTimeout((int) LONG.toMillis());
        client.getOutputStream().write(("GET " + path + " HTTP/1.1\r\nHost: node\r\n\r\n").getBytes(US_ASCII));
        return new String(client.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
    }
}
