package dev.driftwood.cli.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.driftwood.base.Deadline;
import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has the cluster copy single objects from its buckets' origins, and says which it cannot. Thread-safe. */
final class OriginObjects {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** A key that was written or deleted while its object, if it had one, was only at the origin. */
    record Displaced(String key, long millis, boolean isVersion) {}

    record Page(@JsonSetter(nulls = Nulls.AS_EMPTY) List<Displaced> objects, boolean more, String after) {}

    record Copied(String failure, boolean mayPass) {}

    private final Nodes nodes;

    /** Once the run lacks something anyway, each further object must not cost as long. */
    private volatile boolean hasWaitedInVain;

    OriginObjects(Nodes nodes) {
        this.nodes = nodes;
    }

    /** Returns false if the object may still be only at the origin, and has then said why. */
    boolean copy(String bucket, String key) {
        Deadline patience = nodes.deadlineAfter(hasWaitedInVain ? Duration.ZERO : Nodes.PATIENCE_FOR_AN_ORIGIN);
        Copied reply;
        do {
            reply = ask("POST", bucket, "key=" + NodeClient.escape(key), Copied.class);
        } while (reply.mayPass() && patience.pause(PAUSE));
        if (reply.mayPass()) {
            hasWaitedInVain = true;
        }
        if (!reply.failure().isEmpty()) {
            System.err.println("driftwood: " + Json.compact(bucket + "/" + key) + " cannot be copied from its origin: "
                    + reply.failure());
        }
        return reply.failure().isEmpty();
    }

    /** Gives such objects their places in their keys' histories, or among the kept deletes. Returns the keys of those that failed. */
    Set<String> copyDisplaced(String bucket, String prefix, Predicate<Displaced> isWanted) {
        UnaryOperator<Page> next = last -> ask(
                "GET",
                bucket,
                "prefix=" + NodeClient.escape(prefix) + "&after=" + NodeClient.escape(last.after()),
                Page.class);
        return Stream.iterate(
                        Optional.of(new Page(List.of(), true, "")),
                        Optional::isPresent,
                        page -> page.filter(Page::more).map(next))
                .flatMap(page -> page.orElseThrow().objects().stream())
                .filter(isWanted)
                .gather(nodes.concurrently(
                        (Displaced each) -> Optional.of(each.key()).filter(key -> !copy(bucket, key))))
                .flatMap(Optional::stream)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private <T> T ask(String method, String bucket, String query, Class<T> type) {
        String target = "/v1/backup/uncopied" + NodeClient.path(bucket) + "?" + query;
        return Json.parse(
                Replies.require(nodes.send(
                                node -> node.withTimeout(Nodes.PATIENCE).send(method, target)))
                        .text(),
                type);
    }
}
