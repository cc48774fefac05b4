package dev.driftwood.cli.backup;

import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Takes one bucket's objects back to a time, from their versions and from the deletes that the cluster keeps. Unless versioning is
 * enabled, a write would destroy what it replaces, so then only absent keys are written.
 */
final class UndeleteRun {
    private static final String IF_VERSION = "X-Driftwood-If-Version";
    private static final int NOT_FOUND = 404;
    private static final int PRECONDITION_FAILED = 412;
    private static final Duration USUAL_SKEW = Duration.ofSeconds(5);

    /** A node whose clock is wrong by no more than this dates writes by it. */
    private static final Duration DATE_TOLERANCE = Duration.ofSeconds(2);

    private final Nodes nodes;
    private final String bucket;
    private final long millis;
    private final boolean isDryRun;
    private final boolean isVersioned;
    private final boolean hasHistories;
    private long droppedMillis;
    private long uncopiedMillis;
    private volatile long unmarkedMillis;

    enum Change {
        RESTORED,
        HIDDEN,
        NONE,
        /** The version of that time is not kept, or the dates do not show which it is, so the object is left alone. */
        UNKNOWN
    }

    /** A key's first kept delete after the time, or else its last. Its version became noncurrent by that delete. */
    record Deleted(Version version, long lastDeleted) {}

    record Page(
            List<Deleted> objects,
            boolean more,
            String after,
            long droppedMillis,
            long uncopiedMillis,
            long unmarkedMillis) {}

    UndeleteRun(Nodes nodes, String bucket, long millis, boolean isDryRun) {
        this.nodes = nodes;
        this.bucket = bucket;
        this.millis = millis;
        this.isDryRun = isDryRun;
        Response reply = nodes.send(node -> node.send("GET", NodeClient.path(bucket) + "?versioning"));
        if (reply.status() == NOT_FOUND) {
            throw new CommandException(
                    "there is no bucket " + bucket + ". If it was deleted, create it again, and run this as the owner");
        }
        String versioning = Replies.require(reply).text();
        isVersioned = versioning.contains("<Status>Enabled<");
        hasHistories = versioning.contains("<Status>");
    }

    Map<Change, Long> putBack(String prefix) {
        Map<Change, Long> counts = new EnumMap<>(Change.class);
        Consumer<Change> count = change -> counts.merge(change, 1L, Long::sum);
        Set<String> uncopied =
                new OriginObjects(nodes).copyDisplaced(bucket, prefix, displaced -> displaced.millis() > millis);
        uncopied.forEach(_ -> count.accept(Change.UNKNOWN));
        Set<String> done = new HashSet<>(uncopied);
        try (var progress = new Progress("went through", " so far")) {
            deletedUnder(prefix)
                    .filter(deleted -> !uncopied.contains(deleted.version().key()))
                    .filter(deleted -> deleted.version().noncurrentMillis() >= millis - DATE_TOLERANCE.toMillis())
                    .peek(deleted -> {
                        progress.add(deleted.version());
                        if (hasHistories) {
                            done.add(deleted.version().key());
                        }
                    })
                    .gather(nodes.concurrently(deleted -> {
                        String key = deleted.version().key();
                        return putBack(key, nodes.versionsOf(bucket, key), Optional.of(deleted));
                    }))
                    .forEach(count);
            if (hasHistories) {
                nodes.versionsHere(bucket, prefix)
                        .filter(version -> !done.contains(version.key()))
                        .peek(progress::add)
                        .gather(Version.byObject(Version::key))
                        .gather(nodes.concurrently(
                                versions -> putBack(versions.getFirst().key(), versions, Optional.empty())))
                        .forEach(count);
            }
        }
        return counts;
    }

    /** After the run: why more may have been lost since that time than it has met. */
    Optional<String> doubt() {
        if (droppedMillis > Math.max(0, millis)) {
            return Optional.of(
                    "deletes up to " + Instant.ofEpochMilli(droppedMillis)
                            + " may no longer be kept, since they are older than"
                            + " store.keep_deleted, a restore or the upgrade from before 0.3.0, or disks were short of room. Only a backup has what they removed");
        }
        return Optional.of("objects that were deleted or replaced up to " + Instant.ofEpochMilli(uncopiedMillis)
                        + " may not have been copied from the bucket's origin before that. Only that store has them")
                .filter(_ -> uncopiedMillis > Math.max(0, millis));
    }

    private Stream<Deleted> deletedUnder(String prefix) {
        return Stream.iterate(
                        Optional.of(new Page(List.of(), true, "", 0, 0, 0)),
                        Optional::isPresent,
                        page -> page.filter(Page::more).map(last -> pageAfter(prefix, last.after())))
                .flatMap(page -> page.orElseThrow().objects().stream());
    }

    private Page pageAfter(String prefix, String after) {
        String target = deletes() + "&prefix=" + NodeClient.escape(prefix) + "&after=" + NodeClient.escape(after);
        Page page = Json.parse(
                Replies.require(nodes.send(node -> node.send("GET", target))).text(), Page.class);
        droppedMillis = Math.max(droppedMillis, page.droppedMillis());
        uncopiedMillis = page.uncopiedMillis();
        unmarkedMillis = page.unmarkedMillis();
        return page;
    }

    private String deletes() {
        return "/v1/backup/deleted" + NodeClient.path(bucket) + "?since=" + Math.max(0, millis);
    }

    private Change putBack(String key, List<Version> newestFirst, Optional<Deleted> deleted) {
        if (Stream.concat(newestFirst.stream(), deleted.map(Deleted::version).stream())
                .flatMapToLong(version -> LongStream.of(version.modifiedMillis(), version.noncurrentMillis()))
                .anyMatch(date -> Math.abs(date - millis) <= DATE_TOLERANCE.toMillis())) {
            say(
                    key,
                    "changed within " + DATE_TOLERANCE.toSeconds()
                            + " s of that time, and clocks can differ by as much");
        }
        return decide(key, newestFirst, deleted.filter(kept -> kept.version().noncurrentMillis() > millis));
    }

    private Change decide(String key, List<Version> newestFirst, Optional<Deleted> deleted) {
        Optional<Version> last = newestFirst.stream()
                .filter(version -> version.modifiedMillis() <= millis)
                // One that came from a backup later has an older date than the marker of that time.
                .min(Comparator.comparing(version -> version.mayHaveGivenWayAt(millis)));
        if (!isVersioned) {
            return fillIfAbsent(key, newestFirst, deleted);
        } else if (deleted.isPresent()
                && last.map(version -> version.mayHaveGivenWayAt(millis)
                                && !deleted.get().version().mayHaveGivenWayAt(millis))
                        .orElse(true)) {
            return change(key, newestFirst, deleted.map(Deleted::version), deleted);
        } else if (newestFirst.isEmpty()) {
            return Change.NONE;
        }
        Version oldest = newestFirst.getLast();
        // A date that has yet to come is a wrong clock's, and does not show that its version came after that time.
        long present = Instant.now().plus(USUAL_SKEW).toEpochMilli();
        boolean isNextMisdated = newestFirst.reversed().stream()
                .filter(version -> version.modifiedMillis() > millis)
                .limit(1)
                .anyMatch(next -> next.modifiedMillis() > present);
        // A version without an id has destroyed whatever it replaced.
        if (isNextMisdated
                || last.map(version -> version.mayHaveGivenWayAt(millis))
                        .orElse(oldest.versionId() == 0
                                || oldest.hadPredecessor()
                                || oldest.modifiedMillis() <= unmarkedMillis)) {
            System.err.println("driftwood: cannot tell what " + Json.compact(bucket + "/" + key) + " was at that time");
            return Change.UNKNOWN;
        }
        return change(key, newestFirst, last.filter(version -> !version.isDeleteMarker()), deleted);
    }

    /** It takes the version that was the first to end after that time. */
    private Change fillIfAbsent(String key, List<Version> newestFirst, Optional<Deleted> deleted) {
        Optional<Version> then = Stream.concat(newestFirst.stream(), deleted.map(Deleted::version).stream())
                .filter(version -> !version.isDeleteMarker() && version.noncurrentMillis() > millis)
                .min(Comparator.comparing((Version version) -> version.mayHaveGivenWayAt(millis))
                        .thenComparingLong(version -> version.firstEndAfter(millis)));
        Optional<Version> now = currentOf(newestFirst);
        if (then.isEmpty() || now.filter(then.get()::looksLike).isPresent()) {
            return Change.NONE;
        } else if (now.isPresent()) {
            say(key, "has been written again, and is left as it is");
            return Change.NONE;
        } else if (newestFirst.stream()
                .anyMatch(old -> old.versionId() == 0 && !old.isDeleteMarker() && !old.equals(then.get()))) {
            say(key, "has an old version without an id, which a write would destroy. Enable versioning first");
            return Change.UNKNOWN;
        }
        return change(key, newestFirst, then, deleted);
    }

    /** @param then what the key is to have, or nothing if it is to be hidden */
    private Change change(String key, List<Version> newestFirst, Optional<Version> then, Optional<Deleted> deleted) {
        Optional<Version> now = currentOf(newestFirst);
        if (then.map(wanted -> now.filter(wanted::looksLike).isPresent()).orElse(now.isEmpty())) {
            return Change.NONE;
        }
        if (!isDryRun) {
            Optional<Deleted> source = deleted.filter(kept -> then.equals(Optional.of(kept.version())));
            Response reply = nodes.send(node ->
                    source.isPresent() ? undo(node, source.get(), now) : replace(node, newestFirst.getFirst(), then));
            // An earlier send may have applied, or another client may have written.
            // A condition on a key that is now hidden gives 404, as does a source that is gone.
            boolean isRefused = reply.status() == PRECONDITION_FAILED || reply.status() == NOT_FOUND;
            List<Version> since = isRefused ? nodes.versionsOf(bucket, key) : newestFirst;
            if (isRefused && source.isPresent() && since.equals(newestFirst)) {
                say(key, "has been deleted again meanwhile, or is no longer kept");
                return Change.UNKNOWN;
            } else if (reply.status() != PRECONDITION_FAILED && since.equals(newestFirst)) {
                Replies.require(reply);
            } else if (decide(key, since, deleted) == Change.UNKNOWN) {
                return Change.UNKNOWN;
            }
        }
        if (then.filter(version -> version.modifiedMillis() > millis).isPresent()) {
            say(key, "was written after that time, and comes back as it was when it was deleted");
        }
        return then.isPresent() ? Change.RESTORED : Change.HIDDEN;
    }

    private static Optional<Version> currentOf(List<Version> newestFirst) {
        return newestFirst.stream().findFirst().filter(version -> !version.isDeleteMarker());
    }

    private Response undo(NodeClient node, Deleted deleted, Optional<Version> now) {
        return putBack(
                node,
                deleted.version(),
                "last_deleted=" + deleted.lastDeleted(),
                now.map(Version::number).orElse(0L));
    }

    private Response putBack(NodeClient node, Version version, String source, long replaces) {
        return node.send(
                "POST",
                deletes() + "&key=" + NodeClient.escape(version.key()) + "&" + source + "&replaces=" + replaces);
    }

    /** A send that got no reply may apply long after this command has ended, so it names the only version that it may replace. */
    private Response replace(NodeClient node, Version now, Optional<Version> then) {
        return then.isPresent()
                ? putBack(node, then.get(), "version_id=" + then.get().versionId(), now.number())
                : node.send(
                        "DELETE", NodeClient.path(bucket + "/" + now.key()), IF_VERSION, Long.toString(now.number()));
    }

    private void say(String key, String what) {
        System.err.println("driftwood: " + Json.compact(bucket + "/" + key) + " " + what);
    }
}
