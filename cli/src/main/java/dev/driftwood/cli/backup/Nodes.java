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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Spreads bulk work over a cluster's nodes, and backs off when they refuse it. Thread-safe. */
final class Nodes {
    private static final int REQUESTS_PER_NODE = 8;
    static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final long FIRST_PAUSE_MILLIS = 50;
    private static final long LONGEST_PAUSE_MILLIS = 5000;
    private static final Set<Integer> PASSING_FAILURES = Set.of(408, 429, 503, 504);
    private static final long SLOWEST_BYTES_A_SECOND = 512 << 10;

    private final List<NodeClient> nodes;
    private final MonotonicClock clock;
    private final AtomicInteger turn = new AtomicInteger();

    record Page(List<Version> versions, boolean more, String after, long before) {}

    Nodes(Connection connection) {
        this(running(connection), MonotonicClock.SYSTEM);
    }

    Nodes(List<NodeClient> nodes, MonotonicClock clock) {
        this.nodes = nodes;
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
        Deadline patience = Deadline.after(clock, atLeast);
        int first = turn.getAndIncrement();
        long pause = FIRST_PAUSE_MILLIS;
        for (int tries = 0; ; tries++) {
            boolean isLast = tries > nodes.size() && patience.hasPassed();
            try {
                Response response = request.apply(nodes.get(Math.floorMod(first + tries, nodes.size())));
                if (isLast || !PASSING_FAILURES.contains(response.status())) {
                    return response;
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

    /** By key, and then the newest first. A bucket that does not exist has none. */
    Stream<Version> versions(String bucket, String prefix) {
        return pages(bucket, "prefix=" + NodeClient.escape(prefix), new Page(List.of(), true, "", 0));
    }

    private Stream<Version> pages(String bucket, String query, Page start) {
        UnaryOperator<Page> next = last -> {
            Response page = send(node -> node.withTimeout(PATIENCE)
                    .send(
                            "GET",
                            "/v1/backup/versions" + NodeClient.path(bucket) + "?" + query + "&after="
                                    + NodeClient.escape(last.after()) + "&before=" + last.before()));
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
        return pages(bucket, "one_key", new Page(List.of(), true, key, Long.MAX_VALUE))
                .toList();
    }

    /** A status alone could be a proxy's. */
    static boolean hasError(Response response, String code) {
        return !response.ok()
                && response.text().startsWith("{")
                && response.json().at("/error/code").asText().equals(code);
    }
}
