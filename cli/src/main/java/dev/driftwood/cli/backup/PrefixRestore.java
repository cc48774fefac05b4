package dev.driftwood.cli.backup;

import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Writes the objects that a bucket in use lacks. Each gets only the version that was current in the backup, so no reader meets an
 * older one. The cluster decides what is absent, in the step that writes it, and a send that arrives late undoes no later delete.
 */
record PrefixRestore(Nodes nodes, RestoreSource source) {
    enum Outcome {
        RESTORED,
        PRESENT,
        /** The backup has it as deleted. */
        DELETED,
        /** While versioning is suspended, a write would destroy the key's old version that has no id. */
        WOULD_DESTROY,
        LOST
    }

    /** @param version of its head or its last delete. It is 0 once the shard has forgotten the key */
    record Stamp(boolean exists, long version, long nextVersion) {}

    Map<Outcome, Long> run(String bucket, Predicate<SavedVersion> which) {
        if (nodes.send(node -> node.head(bucket)).status() == 404) {
            throw new CommandException("this cluster has no bucket " + bucket + ". Create it first");
        }
        boolean isSuspended = Replies.require(
                        nodes.send(node -> node.send("GET", NodeClient.path(bucket) + "?versioning")))
                .text()
                .contains("<Status>Suspended<");
        try (var progress = new Progress("went through", " so far")) {
            return source.objects(which)
                    .map(List::getFirst)
                    .peek(newest -> progress.add(newest.version()))
                    .gather(nodes.concurrently(newest -> restore(newest, isSuspended)))
                    .collect(Collectors.groupingBy(outcome -> outcome, Collectors.counting()));
        }
    }

    private Outcome restore(SavedVersion newest, boolean isSuspended) {
        if (newest.version().isDeleteMarker()) {
            return Outcome.DELETED;
        }
        Stamp seen = stampOf(newest);
        if (seen.exists()) {
            return Outcome.PRESENT;
        }
        if (isSuspended
                && nodes.versionsOf(newest.bucket(), newest.version().key()).stream()
                        .anyMatch(old -> old.versionId() == 0 && !old.isDeleteMarker())) {
            System.err.println("driftwood: " + Json.compact(newest.object()) + " has an old version without an id");
            return Outcome.WOULD_DESTROY;
        }
        if ((newest.version().noncurrentMillis() != 0 && source.manifest().lacksAVersionOf(newest.object()))
                || !source.check(newest)) {
            return Outcome.LOST;
        }
        while (!write(newest, seen)) {
            seen = stampOf(newest);
            // Otherwise the shard has forgotten a deleted key meanwhile, which may or may not have been this one.
            if (seen.version() != 0) {
                return Outcome.PRESENT;
            }
        }
        return Outcome.RESTORED;
    }

    private Stamp stampOf(SavedVersion saved) {
        String target =
                pathOf(saved) + "?key=" + NodeClient.escape(saved.version().key());
        return Json.parse(
                Replies.require(nodes.send(node -> node.send("GET", target))).text(), Stamp.class);
    }

    /** Returns false if the key is no longer as it was seen. */
    private boolean write(SavedVersion saved, Stamp seen) {
        String target = pathOf(saved) + "?version=" + seen.version() + "&next_version=" + seen.nextVersion();
        Response reply = nodes.send(node ->
                source.post(Nodes.forBytes(node, saved.version().size()), target, saved.version(), saved.content()));
        return !Nodes.hasError(reply, "precondition_failed")
                && Replies.require(reply).ok();
    }

    private static String pathOf(SavedVersion saved) {
        return "/v1/backup/absent" + NodeClient.path(saved.bucket());
    }
}
