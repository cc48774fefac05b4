package dev.driftwood.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts one backup into a cluster. It replaces no object, and passes over what an earlier run has restored. */
record RestoreRun(Nodes nodes, Backups backups, String name, Backups.Manifest manifest) {
    private static final Duration DEPLOYMENT_WAIT = Duration.ofHours(1);

    /** Accepts the versions that the cluster lacks. They must be offered in the backup's order. */
    Predicate<SavedVersion> isLacking() {
        var cursors = new HashMap<String, VersionCursor>();
        return saved -> cursors.computeIfAbsent(saved.bucket(), this::presentIn)
                .find(saved)
                .isEmpty();
    }

    private VersionCursor presentIn(String bucket) {
        return new VersionCursor(
                nodes.versions(bucket, "").map(version -> new SavedVersion(bucket, version, List.of())));
    }

    void restoreObjects(Predicate<SavedVersion> which) {
        Set<String> incomplete = manifest.catalog().stream()
                .filter(Backups.CatalogEntry::isBucket)
                .gather(nodes.concurrently((Backups.CatalogEntry bucket) -> Optional.of(bucket.name())
                        .filter(_ ->
                                !send(bucket, "&begin").path("has_its_objects").asBoolean())))
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
        Set<String> begun = incomplete.stream()
                .filter(bucket -> nodes.versions(bucket, "").findAny().isPresent())
                .collect(Collectors.toSet());
        try (var progress = new Progress("restored", " of " + Progress.amount(manifest.versions(), manifest.bytes()))) {
            backups.versionsIn(manifest.lists())
                    .filter(which.and(saved -> incomplete.contains(saved.bucket())))
                    .gather(Version.byObject(SavedVersion::object))
                    .gather(nodes.concurrently(versions -> restoreObject(
                            versions.reversed(),
                            begun.contains(versions.getFirst().bucket()))))
                    .flatMap(List::stream)
                    .forEach(saved -> progress.add(saved.version()));
        }
    }

    /** Restores the catalog, once every object is there, and the buckets' policies and rules last. Returns what is left for its user to do. */
    List<String> finish() {
        List<String> leftToDo = manifest.catalog().stream()
                .sorted(Comparator.comparing(Backups.CatalogEntry::isBucket))
                .map(Backups.CatalogEntry::section)
                .distinct()
                .flatMap(section -> restore(section).stream())
                .toList();
        Replies.require(nodes.send(node -> node.send("POST", "/v1/backup/end")));
        return leftToDo;
    }

    private List<String> restore(String section) {
        return manifest.catalog().stream()
                .filter(entry -> entry.section().equals(section))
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
        String target = "/v1/backup/catalog?backup=" + NodeClient.escape(name + " of the cluster " + manifest.cluster())
                + query;
        List<SavedFile> module =
                Stream.ofNullable(manifest.modules().get(entry.module())).toList();
        module.forEach(_ -> System.err.println("driftwood: deploying " + entry.name()));
        Response reply =
                Replies.require(nodes.send(node -> (module.isEmpty() ? node : node.withTimeout(DEPLOYMENT_WAIT))
                        .send("POST", target, body(entry, module))));
        return reply.json();
    }

    /** @param versions the oldest first */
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
        for (int i = 0; i < versions.size(); i++) {
            SavedVersion next = versions.get(i);
            if (i >= present.size()) {
                long replaced = i > 0
                        ? versions.get(i - 1).version().noncurrentMillis()
                        : next.version().hadPredecessor() ? next.version().modifiedMillis() : 0;
                BodyPublisher body = body(
                        Map.of(
                                "version",
                                next.version(),
                                "follows",
                                follows,
                                "highest",
                                highest,
                                "replaced_millis",
                                replaced),
                        next.content());
                Response reply =
                        nodes.send(node -> Nodes.forBytes(node, next.version().size())
                                .send("POST", "/v1/backup/versions" + NodeClient.path(next.bucket()), body));
                if (Nodes.hasError(reply, "precondition_failed")) {
                    // An earlier send may have applied.
                    return restoreObject(versions, true);
                }
                follows = Replies.require(reply).json().path("number").asLong();
            } else if (!present.get(i).identity().equals(next.version().identity())) {
                throw new CommandException("this cluster has another " + next.object()
                        + " than the backup. Delete it with its versions, and restore again");
            }
        }
        return versions;
    }

    private BodyPublisher body(Object description, List<SavedFile> content) {
        return BodyPublishers.concat(Stream.concat(
                        Stream.of(BodyPublishers.ofString(Json.compact(description) + "\n")),
                        content.stream()
                                .map(file -> BodyPublishers.fromPublisher(
                                        BodyPublishers.ofInputStream(() -> file.open(backups.storage())), file.size())))
                .toArray(BodyPublisher[]::new));
    }
}
