package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.host.ExternalCommand;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes export to a receiver that parses their requests with OpenTelemetry's own schema. */
class TracingTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String CALLERS_SPAN = "00f067aa0ba902b7";
    private static final Queue<Span> SPANS = new ConcurrentLinkedQueue<>();

    /** The receiver answers nothing while a test holds this. */
    private static final Semaphore RECEIVING = new Semaphore(1);

    private static HttpServer receiver;
    private static NodeClient client;

    @BeforeAll
    static void start() throws IOException {
        receiver = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/traces", TracingTest::receive);
        receiver.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        receiver.start();
        String endpoint = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/v1/traces";
        client = LAB.start(ClusterSpec.of(3, 1).withSetting("tracing.endpoint", endpoint))
                .deployShippedFunctions("sample")
                .node("c0")
                .client();
        Retrying.untilOk(PATIENCE, () -> client.createBucket("test"));
        client.put("test/source", new byte[2 << 20]).orThrow();
    }

    @AfterAll
    static void stop() {
        receiver.stop(0);
    }

    @Test
    void anInvocationIsAChildOfItsCallerAndItsHopsAreItsChildren() {
        String trace = "4bf92f3577b34da6a3ce929d0e0e4736";
        InvocationReply reply = sample("test/source", "traceparent", "00-" + trace + "-" + CALLERS_SPAN + "-01");

        Span root = spanOf(reply.id());
        assertThat(hex(root.getTraceId())).isEqualTo(trace);
        assertThat(hex(root.getParentSpanId())).isEqualTo(CALLERS_SPAN);
        assertThat(root.getName()).isEqualTo("sample");
        List<Span> hops = SPANS.stream()
                .filter(span -> span.getParentSpanId().equals(root.getSpanId()))
                .sorted(Comparator.comparingLong(Span::getStartTimeUnixNano))
                .toList();
        assertThat(hops.stream().map(hop -> hop.getName() + "@" + attribute(hop, "driftwood.node")))
                .isNotEmpty()
                .containsExactlyElementsOf(reply.trace().stream()
                        .map(hop -> hop.effect() + "@" + hop.node())
                        .toList());
        assertThat(hops)
                .allSatisfy(hop -> assertThat(List.of(
                                root.getStartTimeUnixNano(),
                                hop.getStartTimeUnixNano(),
                                hop.getEndTimeUnixNano(),
                                root.getEndTimeUnixNano()))
                        .isSorted());
    }

    @Test
    void failedAsyncAndTriggeredInvocationsAreExportedButUnsampledOnesAreNot() {
        String unsampled = sample("test/source", "traceparent", "00-" + "1".repeat(32) + "-" + CALLERS_SPAN + "-00")
                .id();
        Span failed = spanOf(sample("test/missing", "traceparent", "nonsense").id());
        assertThat(failed.getStatus().getCode()).isEqualTo(Status.StatusCode.STATUS_CODE_ERROR);
        assertThat(failed.getParentSpanId()).isEmpty();
        spanOf(sample("test/source", "Prefer", "respond-async").id());

        client.send("PUT", "/v1/triggers/t", BodyPublishers.ofString("""
                {"prefix": "test/in/", "function": "sample", "arguments": {"source": "{object}", "offset": 0, "length": 1}}""")).orThrow();
        client.put("test/in/a", "x").orThrow();
        await().atMost(PATIENCE)
                .until(() -> SPANS.stream()
                        .anyMatch(span -> attribute(span, "faas.document.name").equals("test/in/a")));
        assertThat(SPANS)
                .noneMatch(span -> attribute(span, "faas.invocation_id").equals(unsampled));
    }

    @Test
    void aRenditionIsComputedAsAChildOfTheRequestThatFirstAsked() {
        String trace = "2".repeat(32);
        String url = client.send("POST", "/v1/functions/sample/urls", BodyPublishers.ofString("""
                {"source": "test/source", "offset": 0, "length": 9}"""))
                .orThrow()
                .json()
                .path("url")
                .asText();

        ExternalCommand.of(
                        "curl",
                        "--fail",
                        "--silent",
                        "-H",
                        "traceparent: 00-" + trace + "-" + CALLERS_SPAN + "-01",
                        client.url().resolve(url).toString())
                .run();

        await().atMost(PATIENCE)
                .until(() -> SPANS.stream()
                        .anyMatch(span -> hex(span.getTraceId()).equals(trace)
                                && attribute(span, "faas.invocation_id").startsWith("rendition-")));
    }

    @Test
    void aCollectorThatHangsHoldsUpNoInvocation() {
        RECEIVING.acquireUninterruptibly();
        try {
            await().atMost(PATIENCE).until(() -> sample("test/source").succeeded() && RECEIVING.hasQueuedThreads());
            for (int call = 0; call < 50; call++) {
                assertThat(sample("test/source").succeeded()).isTrue();
            }
        } finally {
            RECEIVING.release();
        }
        spanOf(sample("test/source").id());
    }

    private static InvocationReply sample(String source, String... headers) {
        String output = "test/" + UUID.randomUUID();
        return client.invoke(
                "sample", Map.of("source", source, "offset", 0, "length", 1 << 20, "output", output), headers);
    }

    /** An invocation's own span is the last of its spans to be exported. */
    private static Span spanOf(String id) {
        return await().atMost(PATIENCE)
                .until(
                        () -> SPANS.stream()
                                .filter(span ->
                                        attribute(span, "faas.invocation_id").equals(id))
                                .toList(),
                        found -> found.size() == 1)
                .getFirst();
    }

    private static String attribute(Span span, String key) {
        return span.getAttributesList().stream()
                .filter(attribute -> attribute.getKey().equals(key))
                .map(attribute -> attribute.getValue().getStringValue())
                .findAny()
                .orElse("");
    }

    private static String hex(ByteString id) {
        return HexFormat.of().formatHex(id.toByteArray());
    }

    private static void receive(HttpExchange exchange) throws IOException {
        try (exchange) {
            RECEIVING.acquireUninterruptibly();
            RECEIVING.release();
            ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()).getResourceSpansList().stream()
                    .flatMap(resource -> resource.getScopeSpansList().stream())
                    .forEach(scope -> SPANS.addAll(scope.getSpansList()));
            exchange.sendResponseHeaders(200, -1);
        }
    }
}
