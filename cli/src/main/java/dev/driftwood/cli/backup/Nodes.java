package dev.driftwood.cli.backup;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.cli.client.Connection;
import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Spreads bulk work over a cluster's nodes, and backs off when they refuse it. Thread-safe. */
final class Nodes {
    private static final int REQUESTS_PER_NODE = 8;
    static final Duration PATIENCE = Duration.ofMinutes(5);

    /** A run that lacks an origin's objects is worth more than one that is late with all the others. */
    static final Duration PATIENCE_FOR_AN_ORIGIN = Duration.ofSeconds(30);

    private static final long FIRST_PAUSE_MILLIS = 50;
    private static final long LONGEST_PAUSE_MILLIS = 5000;
    private static final Set<Integer> PASSING_FAILURES = Set.of(408, 429, 503, 504);
    private static final String ORIGIN_UNAVAILABLE = "origin_unavailable";
    private static final long SLOWEST_BYTES_A_SECOND = 512 << 10;

    private final List<NodeClient> nodes;
    private final NodeHealth health;
    private final MonotonicClock clock;
    private final AtomicInteger turn = new AtomicInteger();

    record Page(List<Version> versions, boolean more, String after, long before) {}

    Nodes(Connection connection) {
        this(running(connection), MonotonicClock.SYSTEM);
    }

    Nodes(List<NodeClient> nodes, MonotonicClock clock) {
        this.nodes = nodes;
        this.health = new NodeHealth(nodes);
        this.clock = clock;
    }

    private static List<NodeClient> running(Connection connection) {
        // This says at once, and in words, if the cluster is not running.
        var _ = connection.client();
        return connection.nodes();
    }

    /** Does so many at once as suits the cluster's size, and keeps their order. */
    <T, R> Gatherer<T, ?, R> concurrently(Function<T, R> work) {
        return Gatherers.mapConcurrent(REQUESTS_PER_NODE * nodes.size(), work);
    }

    static NodeClient forBytes(NodeClient node, long bytes) {
        return node.withTimeout(node.timeout().plusSeconds(bytes / SLOWEST_BYTES_A_SECOND));
    }

    /** For a request that may be repeated. */
    Response send(Function<NodeClient, Response> request) {
        return send(request, PATIENCE);
    }

    Response send(Function<NodeClient, Response> request, Duration atLeast) {
        Deadline patience = deadlineAfter(atLeast);
        Deadline forAnOrigin = patience.atMost(PATIENCE_FOR_AN_ORIGIN);
        int first = turn.getAndIncrement();
        long pause = FIRST_PAUSE_MILLIS;
        for (int tries = 0; ; tries++) {
            boolean isLast = tries > nodes.size() && patience.hasPassed();
            List<NodeClient> best = health.best();
            try {
                Optional<Response> response = health.sendUnlessSilent(
                                best.get(Math.floorMod(first + tries, best.size())), request)
                        .filter(reply -> isLast
                                || !PASSING_FAILURES.contains(reply.status())
                                || (hasError(reply, ORIGIN_UNAVAILABLE) && forAnOrigin.hasPassed()));
                if (response.isPresent()) {
                    return response.get();
                }
            } catch (NoReplyException e) {
                if (isLast) {
                    throw e;
                }
            }
            var _ = patience.pause(Duration.ofMillis(ThreadLocalRandom.current().nextLong(pause)));
            pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
        }
    }

    Deadline deadlineAfter(Duration time) {
        return Deadline.after(clock, time);
    }

    /** By key, and then the newest first, without what is only at an origin. A bucket that does not exist has none. */
    Stream<Version> versionsHere(String bucket, String prefix) {
        return pages(
                bucket,
                "here_only&prefix=" + NodeClient.escape(prefix),
                new Page(List.of(), true, "", 0),
                Replies::require);
    }

    /**
     * The same with that.
     *
     * @param ifOriginFails is given the refusal if the bucket's origin cannot be listed. The rest then lacks what is only there */
    Stream<Version> versions(String bucket, String prefix, Consumer<Response> ifOriginFails) {
        return pages(bucket, "prefix=" + NodeClient.escape(prefix), new Page(List.of(), true, "", 0), ifOriginFails);
    }

    private Stream<Version> pages(String bucket, String query, Page start, Consumer<Response> ifOriginFails) {
        var isHereOnly = new AtomicBoolean();
        UnaryOperator<Page> next = last -> {
            Function<NodeClient, Response> request = node -> node.withTimeout(PATIENCE)
                    .send(
                            "GET",
                            "/v1/backup/versions" + NodeClient.path(bucket) + "?" + query
                                    + (isHereOnly.get() ? "&here_only" : "") + "&after="
                                    + NodeClient.escape(last.after()) + "&before=" + last.before());
            Response page = send(request);
            if (hasError(page, ORIGIN_UNAVAILABLE) && !isHereOnly.getAndSet(true)) {
                ifOriginFails.accept(page);
                page = send(request);
            }
            return hasError(page, "no_such_bucket")
                    ? new Page(List.of(), false, "", 0)
                    : Json.parse(Replies.require(page).text(), Page.class);
        };
        return Stream.iterate(
                        Optional.of(start),
                        Optional::isPresent,
                        page -> page.filter(Page::more).map(next))
                .flatMap(page -> page.orElseThrow().versions().stream());
    }

    List<Version> versionsOf(String bucket, String key) {
        return pages(bucket, "one_key", new Page(List.of(), true, key, Long.MAX_VALUE), Replies::require)
                .toList();
    }

    /** A status alone could be a proxy's. */
    static boolean hasError(Response response, String code) {
        return !response.ok()
                && response.text().startsWith("{")
                && response.json().at("/error/code").asText().equals(code);
    }
}
