package dev.driftwood.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Invokes functions on a cluster, through whichever of its nodes answers. Thread-safe.
 *
 * <p><b>Why resending is safe.</b> Every send of one call has the same id, and the cluster runs an id once. A refusal
 * speaks only for the send that it answers. So once any send may have been accepted, a call never reports a refusal: it
 * ends with the invocation's record, or with an {@link OutcomeUnknownException} that has the id to go on with.
 *
 * <p>Arguments are JSON text, or a map or a record to be written as JSON.
 */
public final class DriftwoodClient {
    /** An accepted invocation ends within 30 s, and a node may be lost before that. */
    private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(60);

    /** A node answers "pending" after this long, so one that takes much longer is taken to be lost. */
    private static final Duration WAIT_AT_A_NODE = Duration.ofSeconds(8);

    private static final Duration PATIENCE_WITH_A_NODE = WAIT_AT_A_NODE.multipliedBy(2);

    /** What both a header and a path carry unchanged. Any other id could reach the cluster as a different one. */
    private static final Pattern ID = Pattern.compile("(?! |\\.\\.?$)[ -~]{1,256}(?<! )");

    private final List<URI> nodes;
    private final List<NodeWatch> watches;
    private final IntSupplier firstNode;
    private final String token;
    private final HttpClient http;
    private final Duration timeout;
    private final Map<String, String> callHeaders;
    private final RoutedIds ids = new RoutedIds();

    /** A reply that is a node's own, and not a proxy's. */
    private record Reply(int status, JsonNode json, Duration retryAfter) {
        boolean hasRecord() {
            return json.has("workflows")
                    || List.of("succeeded", "failed", "pending", "running", "cancelled")
                            .contains(json.path("state").asText());
        }

        boolean isWorthRetrying() {
            return status == 429 || status >= 500;
        }

        RefusedException refusal() {
            return new RefusedException(
                    status,
                    json.at("/error/code").asText(),
                    json.at("/error/message").asText());
        }
    }

    private DriftwoodClient(
            List<URI> nodes,
            List<NodeWatch> watches,
            IntSupplier firstNode,
            String token,
            HttpClient http,
            Duration timeout,
            Map<String, String> callHeaders) {
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("name at least one node, or a load balancer");
        }
        this.nodes = List.copyOf(nodes);
        this.watches = watches;
        this.firstNode = firstNode;
        this.token = token;
        this.http = http;
        this.timeout = timeout;
        this.callHeaders = callHeaders;
    }

    public static DriftwoodClient of(List<URI> nodes, String token) {
        var http = NodeClient.connections().connectTimeout(Duration.ofSeconds(3));
        int count = nodes.size();
        IntSupplier anyNode = () -> ThreadLocalRandom.current().nextInt(count);
        return new DriftwoodClient(
                nodes,
                nodes.stream().map(NodeWatch::new).toList(),
                anyNode,
                NodeClient.cleanToken(token),
                http.build(),
                USUAL_TIMEOUT,
                Map.of());
    }

    /** Each call begins at this one of the nodes, and not at a random one. It still resends through the others. */
    public DriftwoodClient startingAt(URI node) {
        int index = nodes.indexOf(node);
        if (index < 0) {
            throw new IllegalArgumentException(node + " is not one of " + nodes);
        }
        return new DriftwoodClient(nodes, watches, () -> index, token, http, timeout, callHeaders);
    }

    /** For a cluster whose certificates come from its own authority, or that is behind a proxy. */
    public DriftwoodClient withHttpClient(HttpClient other) {
        return new DriftwoodClient(nodes, watches, firstNode, token, other, timeout, callHeaders);
    }

    /** @param other how long each call goes on resending and waiting */
    public DriftwoodClient withTimeout(Duration other) {
        return new DriftwoodClient(nodes, watches, firstNode, token, http, other, callHeaders);
    }

    /** Its calls give way to those that somebody is waiting for, so they are refused sooner when the cluster is busy. */
    public DriftwoodClient inBackground() {
        return withCallHeader("Prefer", "background");
    }

    /** The record of each of its calls is posted there once the call has ended. The cluster must list the host. */
    public DriftwoodClient notifying(URI receiver) {
        return withCallHeader("Driftwood-Notify", receiver.toASCIIString());
    }

    private DriftwoodClient withCallHeader(String name, String value) {
        var headers = new HashMap<>(callHeaders);
        headers.put(name, value);
        return new DriftwoodClient(nodes, watches, firstNode, token, http, timeout, headers);
    }

    /** A new id, which makes the call cheaper if the arguments name an {@code output}. Save it to resend after a crash. */
    public String newId(Object arguments) {
        return ids.next(JsonText.outputOf(JsonText.of(arguments)));
    }

    /** Runs the function once, and returns when it has succeeded or failed. */
    public Invocation invoke(String function, Object arguments) throws DriftwoodException, InterruptedException {
        return invoke(function, arguments, newId(arguments), true);
    }

    /**
     * Calls with the same id, from any process, are one invocation for at least 24 hours.
     *
     * @throws IllegalArgumentException if the id is not printable ASCII, or has a blank at either end
     */
    public Invocation invoke(String function, Object arguments, String id)
            throws DriftwoodException, InterruptedException {
        return invoke(function, arguments, id, false);
    }

    private Invocation invoke(String function, Object arguments, String id, boolean isNewId)
            throws DriftwoodException, InterruptedException {
        var retries = new RetrySchedule(timeout);
        Invocation accepted = send(function, arguments, id, isNewId, "wait=" + WAIT_AT_A_NODE.toSeconds(), retries);
        return accepted.hasEnded() ? accepted : await(id, retries);
    }

    /** Returns as soon as the invocation is accepted. It will then end whether or not anybody {@link #await}s it. */
    public Invocation submit(String function, Object arguments, String id)
            throws DriftwoodException, InterruptedException {
        return send(function, arguments, id, false, "respond-async", new RetrySchedule(timeout));
    }

    /** Waits for an accepted invocation to succeed or fail. */
    public Invocation await(String id) throws OutcomeUnknownException, InterruptedException {
        return await(id, new RetrySchedule(timeout));
    }

    /** The invocation as it is now, or nothing if it has not been accepted or its record has expired. */
    public Optional<Invocation> find(String id) throws RefusedException, InterruptedException {
        return find(id, new RetrySchedule(timeout));
    }

    /** Starts, follows and stops workflows, through the same nodes. */
    public Workflows workflows() {
        return new Workflows(this, "respond-async");
    }

    RetrySchedule newSchedule() {
        return new RetrySchedule(timeout);
    }

    private Invocation send(
            String function, Object arguments, String id, boolean isNewId, String preference, RetrySchedule retries)
            throws DriftwoodException, InterruptedException {
        String path = "/v1/functions/" + UrlEscaping.escape(function) + "/invocations";
        return new Invocation(create(path, arguments, id, isNewId, preference, retries));
    }

    JsonNode create(String path, Object arguments, String id, boolean isNewId, String preference, RetrySchedule retries)
            throws DriftwoodException, InterruptedException {
        if (!ID.matcher(id).matches()) {
            throw new IllegalArgumentException(
                    "an id is 1 to 256 printable ASCII characters, with no blank at either end, and is not . or ..");
        }
        BodyPublisher body = BodyPublishers.ofString(JsonText.of(arguments));
        var named = new HashMap<>(callHeaders);
        named.put("Idempotency-Key", id);
        named.merge("Prefer", preference, (first, second) -> first + ", " + second);
        String[] headers = named.entrySet().stream()
                .flatMap(header -> Stream.of(header.getKey(), header.getValue()))
                .toArray(String[]::new);
        String[] firstHeaders = Stream.of(headers)
                .map(text -> isNewId && text.equals(named.get("Prefer")) ? text + ", first-send" : text)
                .toArray(String[]::new);
        return change("POST", path, body, id, retries, firstHeaders, headers);
    }

    /** Resends a request that is safe to repeat until it has a record for an answer. Only one that creates has headers. */
    JsonNode change(
            String method,
            String path,
            BodyPublisher body,
            String id,
            RetrySchedule retries,
            String[] firstHeaders,
            String... headers)
            throws DriftwoodException, InterruptedException {
        boolean mayBeAccepted = false;
        int first = firstHeardNode(retries);
        for (int node = first; ; node++) {
            RefusedException last;
            Duration retryAfter = Duration.ZERO;
            try {
                Reply reply = exchange(node, retries, method, path, body, node == first ? firstHeaders : headers);
                if (reply.hasRecord()) {
                    return reply.json();
                }
                last = reply.refusal();
                retryAfter = reply.retryAfter();
                mayBeAccepted |= reply.status() >= 500
                        && !reply.json().path("state").asText().equals("refused");
                if (reply.status() == 409 && headers.length > 0) {
                    // The id names another request, so none of these sends was accepted.
                    throw last;
                }
                if (!reply.isWorthRetrying()) {
                    throw mayBeAccepted ? new OutcomeUnknownException(id, last.getMessage()) : last;
                }
            } catch (IOException e) {
                last = RefusedException.unreachable(e);
                mayBeAccepted |= !(e instanceof ConnectException || e instanceof HttpConnectTimeoutException);
            }
            if (!retries.pause(retryAfter)) {
                throw mayBeAccepted ? new OutcomeUnknownException(id, last.getMessage()) : last;
            }
        }
    }

    private Invocation await(String id, RetrySchedule retries) throws OutcomeUnknownException, InterruptedException {
        try {
            do {
                Invocation found = find(id, retries)
                        .orElseThrow(() -> new OutcomeUnknownException(id, "the cluster has no record of it"));
                if (found.hasEnded()) {
                    return found;
                }
            } while (retries.pause(Duration.ZERO));
            throw new OutcomeUnknownException(id, "it was accepted, and has not ended yet");
        } catch (RefusedException e) {
            throw new OutcomeUnknownException(id, e.getMessage());
        }
    }

    private Optional<Invocation> find(String id, RetrySchedule retries) throws RefusedException, InterruptedException {
        return get("/v1/invocations/" + UrlEscaping.escape(id), retries).map(Invocation::new);
    }

    Optional<JsonNode> get(String path, RetrySchedule retries) throws RefusedException, InterruptedException {
        for (int node = firstHeardNode(retries); ; node++) {
            RefusedException last;
            try {
                Reply reply = exchange(node, retries, "GET", path, BodyPublishers.noBody());
                if (reply.hasRecord() || reply.status() == 404) {
                    return Optional.of(reply).filter(Reply::hasRecord).map(Reply::json);
                }
                last = reply.refusal();
                if (!reply.isWorthRetrying()) {
                    throw last;
                }
            } catch (IOException e) {
                last = RefusedException.unreachable(e);
            }
            if (!retries.pause(Duration.ZERO)) {
                throw last;
            }
        }
    }

    private int firstHeardNode(RetrySchedule retries) {
        int first = firstNode.getAsInt();
        return IntStream.range(first, first + nodes.size())
                .filter(node -> !(watchOf(node).owesAnswer() && watchOf(node).isSilentFor(retries.silence(), http)))
                .findFirst()
                .orElse(first);
    }

    private NodeWatch watchOf(int node) {
        return watches.get(node % nodes.size());
    }

    private boolean leaves(int node, RetrySchedule retries) {
        boolean isSilent = nodes.size() > 1 && watchOf(node).isSilentFor(retries.silence(), http);
        if (isSilent) {
            retries.noteSilence();
        }
        return isSilent;
    }

    private Reply exchange(
            int node, RetrySchedule retries, String method, String path, BodyPublisher body, String... headers)
            throws IOException, InterruptedException {
        URI url = nodes.get(node % nodes.size());
        Response response = new NodeClient(url, token, retries.atMost(PATIENCE_WITH_A_NODE), http)
                .exchange(method, path, body, BodyHandlers.ofByteArray(), () -> leaves(node, retries), headers);
        watchOf(node).heard();
        JsonNode json = JsonText.parse(response.text())
                .filter(parsed -> parsed.has("state")
                        || parsed.has("workflows")
                        || parsed.at("/error/code").isTextual())
                .orElseThrow(() -> new IOException(url + " answered " + response.status() + ", but is no node"));
        long retryAfter = response.header("Retry-After")
                .filter(seconds -> seconds.matches("\\d{1,4}"))
                .map(Long::parseLong)
                .orElse(0L);
        return new Reply(response.status(), json, Duration.ofSeconds(retryAfter));
    }
}
