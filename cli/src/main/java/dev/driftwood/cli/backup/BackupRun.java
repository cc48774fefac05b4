package dev.driftwood.cli.backup;

import dev.driftwood.base.Deadline;
import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/**
 * Makes one backup. It lists everything afresh, and copies what neither the last complete backup nor an unfinished one since has.
 * A {@link Part} is left unfinished, so the next run takes up its files.
 */
final class BackupRun {
    private static final int LIST_VERSIONS = 20_000;

    /** A run that is cut short loses about so much of its work. */
    private static final Duration LIST_INTERVAL = Duration.ofSeconds(5);

    record Result(
            String backup,
            long versions,
            long bytes,
            long copiedVersions,
            long copiedBytes,
            List<String> functionsWithoutModule) {}

    record Catalog(long cluster, List<Backups.CatalogEntry> entries) {}

    private record Outcome(Version version, Optional<SavedVersion> saved) {}

    private final Nodes nodes;
    private final Backups backups;
    private final Optional<Part> part;
    private final Instant began = Instant.now();
    private final String name;
    private final Catalog source;
    private final List<VersionCursor> earlier = new ArrayList<>();
    private final List<SavedFile> lists = new ArrayList<>();
    private final List<SavedVersion> unlisted = new ArrayList<>();
    private final AtomicLong copiedVersions = new AtomicLong();
    private final AtomicLong copiedBytes = new AtomicLong();
    private Deadline nextList = Deadline.after(LIST_INTERVAL);

    BackupRun(Nodes nodes, Backups backups, Optional<Part> part) throws IOException {
        this.part = part;
        this.nodes = nodes;
        this.backups = backups;
        this.source = Json.parse(
                Replies.require(nodes.send(node -> node.send("GET", "/v1/backup/catalog")))
                        .text(),
                Catalog.class);
        this.name = backups.nextName(began, part.orElse(new Part(1, 1)));
        for (String backup : backups.names().reversed()) {
            earlier.add(new VersionCursor(backups.readableVersionsOf(backup)));
            Optional<SavedFile> manifest = backups.soundManifestFileOf(backup);
            // Otherwise the empty successor of a lost cluster would push that one's backups out.
            if (manifest.isPresent() && backups.read(manifest.get()).cluster() != source.cluster()) {
                throw new CommandException(
                        "this place has the backups of another cluster. Choose a new folder or prefix");
            }
            if (manifest.isPresent()) {
                break;
            }
        }
    }

    Result run() throws IOException {
        List<Backups.CatalogEntry> catalog = source.entries();
        var modules = new TreeMap<String, SavedFile>();
        for (Backups.CatalogEntry function : catalog) {
            if (!function.module().isEmpty() && !modules.containsKey(function.module())) {
                modules.put(
                        function.module(),
                        download(
                                        "/v1/backup/modules/" + function.module(),
                                        0,
                                        hash -> Backups.fileIn(name, "module-" + hash))
                                .orElseThrow());
            }
        }
        try (var progress = new Progress("backed up", " so far")) {
            catalog.stream()
                    .filter(Backups.CatalogEntry::isBucket)
                    .map(Backups.CatalogEntry::name)
                    .sorted()
                    .forEach(bucket -> save(bucket, progress));
            writeList();
            if (part.isEmpty()) {
                backups.complete(
                        name,
                        new Backups.Manifest(
                                Backups.FORMAT,
                                source.cluster(),
                                began.toString(),
                                Instant.now().toString(),
                                progress.versions(),
                                progress.bytes(),
                                catalog,
                                modules,
                                lists));
            }
            return new Result(
                    name,
                    progress.versions(),
                    progress.bytes(),
                    copiedVersions.get(),
                    copiedBytes.get(),
                    catalog.stream()
                            .filter(Backups.CatalogEntry::lacksItsModule)
                            .map(Backups.CatalogEntry::name)
                            .toList());
        }
    }

    /** A version that has gone since it was listed may have a successor, so its key is listed again. */
    private void save(String bucket, Progress progress) {
        nodes.versions(bucket, "")
                .map(version -> new SavedVersion(bucket, version, List.of()))
                .filter(listed -> part.stream().allMatch(own -> own.has(listed)))
                .map(this::withEarlierContent)
                .gather(nodes.concurrently(this::save))
                .gather(Version.byObject((Outcome outcome) -> outcome.version().key()))
                .forEachOrdered(outcomes -> {
                    String key = outcomes.getFirst().version().key();
                    List<Outcome> last = outcomes;
                    while (last.stream().anyMatch(outcome -> outcome.saved().isEmpty())) {
                        last = nodes.versionsOf(bucket, key).stream()
                                .map(version -> save(new SavedVersion(bucket, version, List.of())))
                                .toList();
                    }
                    last.forEach(outcome -> {
                        unlisted.add(outcome.saved().orElseThrow());
                        progress.add(outcome.version());
                    });
                    if (unlisted.size() >= LIST_VERSIONS || nextList.hasPassed()) {
                        writeList();
                    }
                });
    }

    private SavedVersion withEarlierContent(SavedVersion listed) {
        return earlier.stream()
                .flatMap(cursor -> cursor.find(listed).stream())
                .findFirst()
                .map(saved -> new SavedVersion(listed.bucket(), listed.version(), saved.content()))
                .orElse(listed);
    }

    private Outcome save(SavedVersion listed) {
        Version version = listed.version();
        try {
            if (version.size() == 0
                    || (!listed.content().isEmpty()
                            && backups.storage().size(listed.contentName()).orElse(0) == version.size())) {
                return new Outcome(version, Optional.of(listed));
            }
            copiedVersions.incrementAndGet();
            copiedBytes.addAndGet(version.size());
            String target = "/v1/backup/content" + NodeClient.path(listed.object()) + "?number=" + version.number()
                    + "&size=" + version.size();
            return new Outcome(
                    version,
                    download(target, version.size(), _ -> listed.contentName())
                            .map(file -> new SavedVersion(listed.bucket(), version, List.of(file))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Nothing if the version is no longer kept. */
    private Optional<SavedFile> download(String target, long bytes, UnaryOperator<String> nameForHash)
            throws IOException {
        Path draft = backups.storage().newDraft();
        try {
            BodyHandler<byte[]> toDraft = reply -> reply.statusCode() == 200
                    ? BodySubscribers.mapping(
                            BodySubscribers.ofFile(
                                    draft, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING),
                            _ -> new byte[0])
                    : BodySubscribers.ofByteArray();
            Response response = nodes.send(
                    node -> Nodes.forBytes(node, bytes).send("GET", target, BodyPublishers.noBody(), toDraft));
            if (Nodes.hasError(response, "no_such_version")) {
                return Optional.empty();
            }
            Replies.require(response);
            return Optional.of(SavedFile.publish(backups.storage(), draft, nameForHash));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private void writeList() {
        try {
            lists.add(backups.writeList(name, lists.size(), unlisted));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        unlisted.clear();
        nextList = Deadline.after(LIST_INTERVAL);
    }
}
