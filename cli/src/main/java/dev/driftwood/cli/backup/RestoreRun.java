package dev.driftwood.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts what is sound in one backup into a new cluster. It replaces no object, and passes over what an earlier run has restored. */
record RestoreRun(Nodes nodes, RestoreSource source) {
    private static final Duration DEPLOYMENT_WAIT = Duration.ofHours(1);

    void restoreObjects(Predicate<SavedVersion> which) {
        Backups.Manifest manifest = source.manifest();
        Set<String> incomplete = manifest.catalog().stream()
                .filter(Backups.CatalogEntry::isBucket)
                .gather(nodes.concurrently((Backups.CatalogEntry bucket) -> Optional.of(bucket.name())
                        .filter(_ ->
                                !send(bucket, "&begin").path("has_its_objects").asBoolean())))
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
        Set<String> begun = incomplete.stream()
                .filter(bucket -> nodes.versionsHere(bucket, "").findAny().isPresent())
                .collect(Collectors.toSet());
        try (var progress = new Progress("restored", " of " + Progress.amount(manifest.versions(), manifest.bytes()))) {
            source.objects(which)
                    .gather(nodes.concurrently(
                            versions -> incomplete.contains(versions.getFirst().bucket())
                                    ? restoreObject(
                                            versions.reversed(),
                                            begun.contains(versions.getFirst().bucket()))
                                    : reportDamage(versions)))
                    .flatMap(List::stream)
                    .forEach(saved -> progress.add(saved.version()));
        }
    }

    /** Restores the catalog, once every object is there, and the buckets' policies and rules last. Returns what is left for its user to do. */
    List<String> finish() {
        source.deletes()
                .gather(nodes.concurrently(new OriginObjects(nodes)::restoreDelete))
                .forEach(_ -> {});
        List<String> leftToDo = source.manifest().catalog().stream()
                .sorted(Comparator.comparing(Backups.CatalogEntry::isBucket))
                .map(Backups.CatalogEntry::section)
                .distinct()
                .flatMap(section -> restore(section).stream())
                .toList();
        Replies.require(nodes.send(node -> node.send("POST", "/v1/backup/end")));
        return leftToDo;
    }

    private List<String> restore(String section) {
        return source.manifest().catalog().stream()
                .filter(entry -> entry.section().equals(section))
                .map(source::checked)
                .gather(nodes.concurrently(this::restoreEntry))
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> restoreEntry(Backups.CatalogEntry entry) {
        JsonNode reply = send(entry, "");
        if (entry.lacksItsModule()) {
            return Optional.of("Deploy " + entry.name() + " again: the backup lacks its code.");
        }
        return reply.path("works").asBoolean()
                ? Optional.empty()
                : Optional.of(
                        "The key " + entry.name() + " works only once this cluster has the secret key of the old one.");
    }

    private JsonNode send(Backups.CatalogEntry entry, String query) {
        String target = "/v1/backup/catalog?backup="
                + NodeClient.escape(
                        source.name() + " of the cluster " + source.manifest().cluster()) + query;
        List<SavedFile> module = Stream.ofNullable(source.manifest().modules().get(entry.module()))
                .toList();
        module.forEach(_ -> System.err.println("driftwood: deploying " + entry.name()));
        Response reply = Replies.require(nodes.send(node ->
                source.post(module.isEmpty() ? node : node.withTimeout(DEPLOYMENT_WAIT), target, entry, module)));
        return reply.json();
    }

    /** An earlier run has finished their bucket, so nothing is written. What it had to leave out is named again. */
    private List<SavedVersion> reportDamage(List<SavedVersion> versions) {
        for (SavedVersion saved : versions) {
            source.faultOf(saved)
                    .filter(_ -> nodes
                            .versionsOf(saved.bucket(), saved.version().key())
                            .stream()
                            .noneMatch(present ->
                                    present.identity().equals(saved.version().identity())))
                    .ifPresent(source::report);
        }
        return versions;
    }

    /**
     * Returns those that the cluster has afterwards.
     *
     * @param versions the oldest first
     */
    private List<SavedVersion> restoreObject(List<SavedVersion> versions, boolean mayHaveBegun) {
        SavedVersion oldest = versions.getFirst();
        List<Version> present = mayHaveBegun
                ? nodes.versionsOf(oldest.bucket(), oldest.version().key()).reversed()
                : List.of();
        long highest = versions.stream()
                .mapToLong(saved -> saved.version().number())
                .max()
                .orElseThrow();
        long follows = present.isEmpty() ? 0 : present.getLast().number();
        var restored = new ArrayList<SavedVersion>();
        var leftOut = new ArrayList<String>();
        for (SavedVersion next : versions) {
            boolean isPassed = restored.size() < present.size();
            if (isPassed
                    && present.get(restored.size())
                            .identity()
                            .equals(next.version().identity())) {
                restored.add(next);
                continue;
            }
            Optional<String> fault = source.faultOf(next);
            if (fault.isPresent() || isPassed) {
                leftOut.add(fault.orElse(next.object() + ": an earlier run had to leave out an old version"));
                continue;
            }
            Response reply = sendVersion(next, restored, follows, highest);
            if (Nodes.hasError(reply, "precondition_failed")) {
                // An earlier send may have applied.
                return restoreObject(versions, true);
            }
            follows = Replies.require(reply).json().path("number").asLong();
            restored.add(next);
        }
        if (restored.size() < Math.min(present.size(), versions.size())) {
            throw new CommandException("this cluster has another " + oldest.object()
                    + " than the backup. Delete it with its versions, and restore again");
        }
        leftOut.forEach(source::report);
        return restored;
    }

    private Response sendVersion(SavedVersion next, List<SavedVersion> earlier, long follows, long highest) {
        Version version = next.version();
        long replaced = !earlier.isEmpty()
                ? earlier.getLast().version().noncurrentMillis()
                : version.hadPredecessor() ? version.modifiedMillis() : 0;
        Map<String, Object> restoration =
                Map.of("version", version, "follows", follows, "highest", highest, "replaced_millis", replaced);
        return nodes.send(node -> source.post(
                Nodes.forBytes(node, version.size()),
                "/v1/backup/versions" + NodeClient.path(next.bucket()),
                restoration,
                next.content()));
    }
}
