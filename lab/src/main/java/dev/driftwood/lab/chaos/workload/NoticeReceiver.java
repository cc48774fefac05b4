package dev.driftwood.lab.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Records every notice that is posted to it. Until the audit, it refuses a third of the posts. */
final class NoticeReceiver implements AutoCloseable {
    private final HttpServer server;
    private final Consumer<Event> history;
    private final Set<Request.Tally> taken = ConcurrentHashMap.newKeySet();
    private volatile boolean takesAll;

    /** It listens only on the address from which this host reaches the node. */
    NoticeReceiver(URI node, Consumer<Event> history) {
        this.history = history;
        try (var probe = new Socket(node.getHost(), node.getPort())) {
            server = HttpServer.create(new InetSocketAddress(probe.getLocalAddress(), 0), 0, "/", this::receive);
        } catch (IOException e) {
            throw new CommandException("cannot listen for notices: " + e, e);
        }
        server.start();
    }

    String url() {
        return "http://" + server.getAddress().getAddress().getHostAddress() + ":"
                + server.getAddress().getPort() + "/";
    }

    void takeAll() {
        takesAll = true;
    }

    boolean hasTaken(Request.Tally tally) {
        return taken.contains(tally);
    }

    /** The script's author is the job's name, a space and the object's. */
    private void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode record = Json.parse(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            String[] author = record.at("/arguments/author").asText().split(" ", 2);
            var about = new Request.Tally(author[1], author[0]);
            boolean takes = takesAll || ThreadLocalRandom.current().nextInt(3) > 0;
            String id = String.valueOf(exchange.getRequestHeaders().getFirst("webhook-id"));
            history.accept(
                    new Event.Notice(Span.now(), id, about, record.path("state").asText(), takes));
            if (takes) {
                taken.add(about);
            }
            exchange.sendResponseHeaders(takes ? 204 : 503, -1);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
