package dev.driftwood.cli.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.driftwood.base.Deadline;
import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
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

    /** @param millis when a write displaced an object that has yet to be copied, or 0 for a key that was only deleted */
    record Overridden(String key, long millis, boolean isVersion) {}

    record Page(@JsonSetter(nulls = Nulls.AS_EMPTY) List<Overridden> objects, boolean more, String after) {}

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
    Set<String> copyDisplaced(String bucket, String prefix, Predicate<Overridden> isWanted) {
        return overridden(bucket, prefix)
                .filter(each -> each.millis() != 0 && isWanted.test(each))
                .gather(nodes.concurrently(
                        (Overridden each) -> Optional.of(each.key()).filter(key -> !copy(bucket, key))))
                .flatMap(Optional::stream)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** The keys for which the origin does not answer even if they are absent here. */
    Stream<Overridden> overridden(String bucket, String prefix) {
        UnaryOperator<Page> next = last -> ask(
                "GET",
                bucket,
                "prefix=" + NodeClient.escape(prefix) + "&after=" + NodeClient.escape(last.after()),
                Page.class);
        return Stream.iterate(
                        Optional.of(new Page(List.of(), true, "")),
                        Optional::isPresent,
                        page -> page.filter(Page::more).map(next))
                .flatMap(page -> page.orElseThrow().objects().stream());
    }

    /** Makes it such a key in a restored bucket. */
    Response restoreDelete(String object) {
        String[] parts = object.split("/", 2);
        return send("DELETE", parts[0], "key=" + NodeClient.escape(parts[1]));
    }

    private <T> T ask(String method, String bucket, String query, Class<T> type) {
        return Json.parse(send(method, bucket, query).text(), type);
    }

    private Response send(String method, String bucket, String query) {
        String target = "/v1/backup/uncopied" + NodeClient.path(bucket) + "?" + query;
        return Replies.require(
                nodes.send(node -> node.withTimeout(Nodes.PATIENCE).send(method, target)));
    }
}
