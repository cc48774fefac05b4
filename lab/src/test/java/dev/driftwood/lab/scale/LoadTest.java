package dev.driftwood.lab.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two parts of a load against a node that mistreats a few of each one's invocations, by their numbers. */
class LoadTest {
    private static final Noise NOISE = new Noise(7, 20);
    private static final String MISPRINTED = "-1";
    private static final String WRITTEN_TWICE = "-2";
    private static final String LOST = "-3";
    private static final String REFUSED = "-4";
    private static final String FIRST_IN_DOUBT = "-5";

    private final Instant start = Instant.now();
    private final Map<String, String> objects = new ConcurrentHashMap<>();
    private final Set<String> ids = ConcurrentHashMap.newKeySet();
    private final Queue<String> firstSends = new ConcurrentLinkedQueue<>();
    private HttpServer node;

    @TempDir
    Path dir;

    @BeforeEach
    void listen() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
        node.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        node.createContext("/v1/functions/sample/", this::sample);
        node.createContext("/load/", this::get);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void everyWrongAnswerAndOutputIsFoundAndThePartsAddUp() {
        Results whole = Results.merge(List.of(run(0), run(1)), dir.resolve("whole"));

        assertThat(whole.examples())
                .hasSize(6)
                .allMatch(fault -> fault.matches(".*\\d-[01]-[123],.*"))
                .hasSize((int) whole.wrong());
        Score score = whole.scores().getFirst();
        assertThat(score.endings()).containsEntry("refused overloaded", 2L);
        assertThat(score.due()).isEqualTo(ids.size());
        assertThat(score.succeeded()).isEqualTo(ids.size() - 2).isEqualTo(whole.readBack());
        assertThat(score.waits().millisAt(100)).as("the wait before a resend").isGreaterThan(200);
        assertThat(Folders.read(dir.resolve("part0/calls.jsonl")).lines().map(Json::parse))
                .filteredOn(call -> call.path("id").asText().endsWith(REFUSED))
                .singleElement()
                .matches(call -> call.path("ending").asText().equals("refused overloaded"));
        assertThat(firstSends).as("only a first send says that it is one").containsExactlyInAnyOrderElementsOf(ids);
    }

    private Path run(int index) {
        var url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
        var cluster = new ClusterFile(
                "token", "", "", List.of(new ClusterFile.Node("s0", "storage", "r0", url, null, "", "running")));
        var traffic = new Traffic(List.of(new Step(200, 1)), 0.9, 1, 0, false);
        Path part = dir.resolve("part" + index);
        new Load(cluster, new Load.Plan(NOISE, traffic, start, new Part(index, 2)), _ -> {}).run(part);
        return part;
    }

    private void sample(HttpExchange exchange) throws IOException {
        String id = exchange.getRequestHeaders().getFirst("Idempotency-Key");
        JsonNode arguments = Json.parse(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
        if (String.valueOf(exchange.getRequestHeaders().get("Prefer")).contains("first-send")) {
            firstSends.add(id);
        }
        if (ids.add(id) && id.endsWith(FIRST_IN_DOUBT)) {
            reply(exchange, 504, Json.compact(Map.of("state", "unknown")));
            return;
        }
        if (id.endsWith(REFUSED)) {
            reply(exchange, 429, Json.compact(Map.of("state", "refused", "error", Map.of("code", "overloaded"))));
            return;
        }
        byte[] source =
                NOISE.bytes(Integer.parseInt(arguments.path("source").asText().replaceFirst(".*-", "")));
        int from = arguments.path("offset").asInt();
        byte[] range =
                Arrays.copyOfRange(source, from, from + arguments.path("length").asInt());
        String crc = "%08x".formatted(Digest.of(range).crc());
        String output = arguments.path("output").asText();
        if (!id.endsWith(LOST)) {
            objects.put("/" + output, crc);
        }
        var writes = List.of(Map.of("key", output, "version", 1));
        String printed = id.endsWith(MISPRINTED) ? "00000000" : crc;
        reply(exchange, 200, Json.compact(Map.of("state", "succeeded", "result", printed, "writes", writes)));
    }

    private void get(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        exchange.getResponseHeaders().add("X-Driftwood-Version", path.endsWith(WRITTEN_TWICE) ? "2" : "1");
        reply(exchange, objects.containsKey(path) ? 200 : 404, objects.getOrDefault(path, "no such key"));
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
