package dev.driftwood.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Talks to one node, for tools that must see its own replies. Applications want {@link DriftwoodClient}, which resends
 * safely on top of this.
 *
 * <p>Each call blocks, sends once, and returns the reply whatever its status, or throws
 * {@link NoReplyException}. Objects are named {@code BUCKET/KEY}, and headers are given as name, value, name, value.
 *
 * @param timeout for a whole exchange, the reply's body included
 */
public record NodeClient(URI url, String token, Duration timeout, HttpClient http) {
    /** Longer than the 30 s within which an accepted invocation ends. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration FIRST_LOOK = Duration.ofMillis(250);
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);

    /** Made on first use, since it costs a thread. */
    private static final class Shared {
        static final HttpClient HTTP = connections().build();
    }

    /** The nodes that hold an object's shard. */
    public record Replicas(List<String> nodes, String leader) {}

    public NodeClient {
        token = cleanToken(token);
    }

    public NodeClient(URI url, String token) {
        this(url, token, DEFAULT_TIMEOUT, Shared.HTTP);
    }

    /** Without what a file puts around a token. A complaint never quotes it, as the HTTP library's would. */
    public static String cleanToken(String text) {
        String token = text.replace("\uFEFF", "").strip();
        if (token.chars().anyMatch(each -> each < ' ' || each > '~')) {
            throw new IllegalArgumentException("a token is one line of ASCII, with no invisible characters");
        }
        return token;
    }

    public NodeClient withTimeout(Duration limit) {
        return new NodeClient(url, token, limit, http);
    }

    public NodeClient withHttpClient(HttpClient other) {
        return new NodeClient(url, token, timeout, other);
    }

    /** The status of the readiness check, or nothing if the node does not answer promptly. */
    public Optional<Integer> health() {
        try {
            return Optional.of(
                    withTimeout(HEALTH_TIMEOUT).send("GET", "/v1/health").status());
        } catch (NoReplyException e) {
            return Optional.empty();
        }
    }

    public boolean isReady() {
        return health().equals(Optional.of(200));
    }

    public Response createBucket(String bucket) {
        return send("PUT", path(bucket));
    }

    public Response put(String object, byte[] body, String... headers) {
        return send("PUT", path(object), BodyPublishers.ofByteArray(body), headers);
    }

    public Response put(String object, String text, String... headers) {
        return put(object, text.getBytes(UTF_8), headers);
    }

    public Response get(String object, String... headers) {
        return send("GET", path(object), headers);
    }

    public Response head(String object, String... headers) {
        return send("HEAD", path(object), headers);
    }

    public Response delete(String object, String... headers) {
        return send("DELETE", path(object), headers);
    }

    /** The first page of a listing, as S3's XML. */
    public Response list(String bucket, String prefix) {
        return send("GET", path(bucket) + "?list-type=2&prefix=" + escape(prefix));
    }

    public Replicas replicas(String object) {
        JsonNode json = send("GET", "/v1/objects" + path(object) + "/replicas")
                .orThrow()
                .json();
        return new Replicas(
                json.path("nodes").valueStream().map(JsonNode::asText).toList(),
                json.path("leader").asText(""));
    }

    public Response deploy(String function, byte[] wasm) {
        return deploy(function, wasm, "");
    }

    /** @param query empty, or {@code ?} with limits and grants */
    public Response deploy(String function, byte[] wasm, String query) {
        return send("PUT", "/v1/functions/" + escape(function) + query, BodyPublishers.ofByteArray(wasm));
    }

    /** Invokes and waits. The arguments are JSON text, or a map, which is written in its own order. */
    public InvocationReply invoke(String function, Object arguments, String... headers) {

        String target = "/v1/functions/" + escape(function) + "/invocations";
        return InvocationReply.of(send("POST", target, BodyPublishers.ofString(JsonText.asGiven(arguments)), headers));
    }

    /** Invokes under an idempotency key, which is the invocation's id, and waits. */
    public InvocationReply invokeAs(String id, String function, Object arguments) {
        return invoke(function, arguments, "Idempotency-Key", id);
    }

    /** The same for an id that has never been sent. */
    public InvocationReply invokeAsNew(String id, String function, Object arguments) {
        return invoke(function, arguments, "Idempotency-Key", id, "Prefer", "first-send");
    }

    /** Invokes under an idempotency key, and returns on acceptance. */
    public InvocationReply submitAs(String id, String function, Object arguments) {
        return invoke(function, arguments, "Idempotency-Key", id, "Prefer", "respond-async");
    }

    /** An invocation's record. The status is 404 if it has not been accepted. */
    public InvocationReply find(String id) {
        return InvocationReply.of(send("GET", "/v1/invocations/" + escape(id)));
    }

    public Response send(String method, String target, String... headers) {
        return send(method, target, BodyPublishers.noBody(), headers);
    }

    /** Any request. {@code target} is an escaped path, with its query if it has one. */
    public Response send(String method, String target, BodyPublisher body, String... headers) {
        return send(method, target, body, BodyHandlers.ofByteArray(), headers);
    }

    public Response send(
            String method, String target, BodyPublisher body, BodyHandler<byte[]> reader, String... headers) {
        try {
            return exchange(method, target, body, reader, () -> false, headers);
        } catch (IOException e) {
            throw new NoReplyException(url, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new RequestException("interrupted", e);
        }
    }

    /** @param isLost is asked now and then while the reply is overdue, and ends the wait for it */
    Response exchange(
            String method,
            String target,
            BodyPublisher body,
            BodyHandler<byte[]> reader,
            BooleanSupplier isLost,
            String... headers)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(url.resolve(target))
                .method(method, body)
                .header("Authorization", "Bearer " + token);
        for (int i = 0; i < headers.length; i += 2) {
            request.setHeader(headers[i], headers[i + 1]);
        }
        // The request's own timeout ends with the headers, and a paused node can stop in the middle of a body.
        var exchange = http.sendAsync(request.build(), reader);
        long sentAt = System.nanoTime();
        try {
            for (long wait = FIRST_LOOK.toNanos(); ; wait = LOOK_INTERVAL.toNanos()) {
                long left = timeout.toNanos() - (System.nanoTime() - sentAt);
                try {
                    return new Response(exchange.get(Math.min(wait, left), TimeUnit.NANOSECONDS));
                } catch (TimeoutException e) {
                    if (left <= wait) {
                        throw new HttpTimeoutException("waited " + timeout.toMillis() + " ms for " + url);
                    } else if (isLost.getAsBoolean()) {
                        throw new HttpTimeoutException(url + " has fallen silent");
                    }
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } finally {
            exchange.cancel(true);
        }
    }

    /** To begin an {@link HttpClient} of its own with. */
    public static HttpClient.Builder connections() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(10));
    }

    /** A new idempotency key. If the arguments have an {@code output}, it is routed there, which makes the call cheaper. */
    public static String newId(Object arguments) {
        return UUID.randomUUID()
                + JsonText.outputOf(JsonText.asGiven(arguments))
                        .map(RoutedIds::suffixFor)
                        .orElse("");
    }

    /** The escaped path of a bucket or an object. */
    public static String path(String object) {
        return "/" + escape(object).replace("%2F", "/");
    }

    public static String escape(String text) {
        return UrlEscaping.escape(text);
    }
}
