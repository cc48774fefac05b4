package dev.driftwood.lab.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Stands in front of a node, and does to each request what networks and load balancers do. */
final class UnreliableProxy implements AutoCloseable {
    enum Mishap {
        NONE,
        /** The node gets the request, and the client a closed connection. */
        REPLY_LOST,
        /** The node gets the request, and the client a page of HTML. */
        BAD_GATEWAY,
        REQUEST_LOST,
        /** The request is passed on without its token, as if its key had just been revoked. */
        UNAUTHORIZED
    }

    private final HttpServer server;
    private final AtomicInteger requests = new AtomicInteger();
    private final List<String> preferences = new CopyOnWriteArrayList<>();

    /** @param mishaps by the number of the request */
    UnreliableProxy(NodeClient node, IntFunction<Mishap> mishaps) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                preferences.addAll(exchange.getRequestHeaders().getOrDefault("Prefer", List.of()));
                serve(exchange, node, mishaps.apply(requests.getAndIncrement()));
            }
        });
        server.start();
    }

    List<String> preferences() {
        return preferences;
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private static void serve(HttpExchange exchange, NodeClient node, Mishap mishap) throws IOException {
        if (mishap == Mishap.REQUEST_LOST) {
            return;
        }
        String[] headers = Stream.of("Idempotency-Key", "Prefer", "Authorization")
                .filter(exchange.getRequestHeaders()::containsKey)
                .flatMap(name -> Stream.of(
                        name,
                        mishap == Mishap.UNAUTHORIZED && name.equals("Authorization")
                                ? "Bearer revoked"
                                : exchange.getRequestHeaders().getFirst(name)))
                .toArray(String[]::new);
        var body = BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes());
        Response reply =
                node.send(exchange.getRequestMethod(), exchange.getRequestURI().toString(), body, headers);
        if (mishap != Mishap.REPLY_LOST) {
            byte[] bytes = mishap == Mishap.BAD_GATEWAY ? "<h1>Bad Gateway</h1>".getBytes(UTF_8) : reply.body();
            exchange.sendResponseHeaders(mishap == Mishap.BAD_GATEWAY ? 502 : reply.status(), bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
