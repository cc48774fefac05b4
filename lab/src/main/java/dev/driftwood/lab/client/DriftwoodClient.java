package dev.driftwood.lab.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.lab.Json;
import dev.driftwood.lab.LabException;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Talks to one node. Each call blocks, sends once, and returns the reply whatever its status, or throws
 * {@link NoReplyException}. Objects are named {@code BUCKET/KEY}, and headers are given as name, value, name, value.
 *
 * @param timeout for a whole exchange, the reply's body included
 */
public record DriftwoodClient(URI url, String token, Duration timeout, HttpClient http) {
    /** Longer than the 30 s within which an accepted invocation ends. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
    private static final HttpClient SHARED = connections().build();

    /** The nodes that hold an object's shard. */
    public record Replicas(List<String> nodes, String leader) {}

    public DriftwoodClient(URI url, String token) {
        this(url, token, DEFAULT_TIMEOUT, SHARED);
    }

    /**
     * For heavy load on many nodes. An {@link HttpClient} walks through all its idle connections at every request, so a
     * shared one never recovers from a stall that made it open thousands.
     */
    public static DriftwoodClient withOwnConnections(URI url, String token) {
        HttpClient own = connections()
                .executor(Executors.newVirtualThreadPerTaskExecutor())
                .build();
        return new DriftwoodClient(url, token, DEFAULT_TIMEOUT, own);
    }

    public DriftwoodClient withTimeout(Duration limit) {
        return new DriftwoodClient(url, token, limit, http);
    }

    /** Accepts only a node whose certificate comes from an authority in this PEM file. */
    public DriftwoodClient trusting(Path authority) {
        try (var in = Files.newInputStream(authority)) {
            var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                anchors.setCertificateEntry("authority " + anchors.size(), certificate);
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(anchors);
            var tls = SSLContext.getInstance("TLS");
            tls.init(null, trust.getTrustManagers(), null);
            return new DriftwoodClient(
                    url, token, timeout, connections().sslContext(tls).build());
        } catch (IOException | GeneralSecurityException e) {
            throw new LabException(authority + " is not an authority's certificate such as certs/ca.pem: " + e, e);
        }
    }

    /** The status of the readiness check, or nothing if the node does not answer promptly. */
    public Optional<Integer> health() {
        try {
            return Optional.of(
                    withTimeout(HEALTH_TIMEOUT).send("GET", "/v1/health").status());
        } catch (NoReplyException _) {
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
        return send("PUT", "/v1/functions/" + escape(function), BodyPublishers.ofByteArray(wasm));
    }

    /** Invokes and waits. The arguments are JSON text, or a map or record to be written as JSON. */
    public InvocationReply invoke(String function, Object arguments, String... headers) {
        String body = arguments instanceof String text ? text : Json.compact(arguments);
        String target = "/v1/functions/" + escape(function) + "/invocations";
        return InvocationReply.of(send("POST", target, BodyPublishers.ofString(body), headers));
    }

    /** Invokes under an idempotency key, which is the invocation's id, and waits. */
    public InvocationReply invokeAs(String id, String function, Object arguments) {
        return invoke(function, arguments, "Idempotency-Key", id);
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
        var request = HttpRequest.newBuilder(url.resolve(target))
                .method(method, body)
                .header("Authorization", "Bearer " + token);
        for (int i = 0; i < headers.length; i += 2) {
            request.setHeader(headers[i], headers[i + 1]);
        }
        // The request's own timeout ends with the headers, and a paused node can stop in the middle of a body.
        var exchange = http.sendAsync(request.build(), reader);
        try {
            return new Response(exchange.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
        } catch (ExecutionException e) {
            throw new NoReplyException(url, e.getCause() instanceof IOException cause ? cause : new IOException(e));
        } catch (TimeoutException _) {
            throw new NoReplyException(url, new HttpTimeoutException("waited " + timeout.toMillis() + " ms"));
        } catch (InterruptedException e) {
            throw LabException.interrupted(e);
        } finally {
            exchange.cancel(true);
        }
    }

    private static HttpClient.Builder connections() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(10));
    }

    /** A new idempotency key. If the arguments have an {@code output}, it is routed there, which makes the call cheaper. */
    public static String newId(Object arguments) {
        String unique = UUID.randomUUID().toString();
        try {
            JsonNode parsed = Json.parse(arguments instanceof String json ? json : Json.compact(arguments));
            String output = parsed.at(parsed.has("output") ? "/output" : "/renditions/0/output")
                    .textValue();
            return output == null ? unique : InvocationIds.routed(unique, output);
        } catch (LabException _) {
            // The cluster will say what is wrong with them.
            return unique;
        }
    }

    /** The escaped path of a bucket or an object. */
    public static String path(String object) {
        return "/" + escape(object).replace("%2F", "/");
    }

    public static String escape(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
