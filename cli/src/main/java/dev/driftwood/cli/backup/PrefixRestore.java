package dev.driftwood.cli.backup;

import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Writes the objects that a bucket in use lacks. Each gets only the version that was current in the backup, so no reader meets an
 * older one. The cluster decides what is absent, in the step that writes it.
 */
record PrefixRestore(Nodes nodes, RestoreSource source) {
    enum Outcome {
        RESTORED,
        PRESENT,
        /** The backup has it as deleted. */
        DELETED,
        LOST
    }

    Map<Outcome, Long> run(String bucket, Predicate<SavedVersion> which) {
        if (nodes.send(node -> node.head(bucket)).status() == 404) {
            throw new CommandException("this cluster has no bucket " + bucket + ". Create it first");
        }
        try (var progress = new Progress("went through", " so far")) {
            return source.objects(which)
                    .map(List::getFirst)
                    .peek(newest -> progress.add(newest.version()))
                    .gather(nodes.concurrently(this::restore))
                    .collect(Collectors.groupingBy(outcome -> outcome, Collectors.counting()));
        }
    }

    private Outcome restore(SavedVersion newest) {
        if (newest.version().isDeleteMarker()) {
            return Outcome.DELETED;
        }
        if (nodes.send(node -> node.head(newest.object())).ok()) {
            return Outcome.PRESENT;
        }
        if ((newest.version().noncurrentMillis() != 0 && source.manifest().lacksAVersionOf(newest.object()))
                || !source.check(newest)) {
            return Outcome.LOST;
        }
        Response reply =
                nodes.send(node -> Nodes.forBytes(node, newest.version().size())
                        .send(
                                "POST",
                                "/v1/backup/absent" + NodeClient.path(newest.bucket()),
                                source.body(newest.version(), newest.content())));
        if (Nodes.hasError(reply, "precondition_failed")) {
            return Outcome.PRESENT;
        }
        Replies.require(reply);
        return Outcome.RESTORED;
    }
}
