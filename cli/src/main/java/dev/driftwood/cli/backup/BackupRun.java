package dev.driftwood.cli.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;

/**
 * Makes one backup. It lists everything afresh, and copies what neither the last complete backup nor an unfinished one since has.
 * It reads some of the old files again, and replaces those that are bad.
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
            List<String> functionsWithoutModule,
            List<String> unreadable) {}

    /** @param following the buckets that follow an origin */
    record Catalog(
            long cluster,
            List<Backups.CatalogEntry> entries,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> following) {}

    private record Outcome(Version version, Optional<SavedVersion> saved, boolean isUnreadable) {
        Outcome(Version version, Optional<SavedVersion> saved) {
            this(version, saved, false);
        }

        boolean isGone() {
            return saved.isEmpty() && !isUnreadable;
        }
    }

    private final Nodes nodes;
    private final Backups backups;
    private final Downloads downloads;
    private final OriginObjects origins;
    private final Optional<Part> part;
    private final Instant began = Instant.now();
    private final String name;
    private final Catalog source;
    private final long number;
    private final Scrub scrub;
    private final List<VersionCursor> earlier = new ArrayList<>();
    private final List<SavedFile> lists = new ArrayList<>();
    private final List<SavedVersion> unlisted = new ArrayList<>();
    private final AtomicLong copiedVersions = new AtomicLong();
    private final AtomicLong copiedBytes = new AtomicLong();
    private final List<String> unreadable = new ArrayList<>();
    private Deadline nextList = Deadline.after(LIST_INTERVAL);

    /** @param scrubbedBytes how much of the old files it reads again, beside its share of them */
    BackupRun(Nodes nodes, Backups backups, Optional<Part> part, long scrubbedBytes) throws IOException {
        this.part = part;
        this.nodes = nodes;
        this.backups = backups;
        this.downloads = new Downloads(nodes, backups.storage());
        this.origins = new OriginObjects(nodes);
        this.source = downloads.readCatalog();
        this.name = backups.nextName(began, part.orElse(new Part(1, 1)));
        this.number = lastNumberInOwnPlace() + 1;
        this.scrub = new Scrub(number, scrubbedBytes);
        // From here on, no other run prunes what this one may rely on.
        writeList();
        for (String backup : backups.names().reversed()) {
            earlier.add(new VersionCursor(backups.readableVersionsOf(backup)));
            if (backups.manifestOf(backup)
                    .filter(manifest -> manifest.unreadable().isEmpty())
                    .isPresent()) {
                break;
            }
        }
    }

    /** Another cluster's place is refused, or the empty successor of a lost cluster would push that one's backups out. */
    private long lastNumberInOwnPlace() throws IOException {
        for (String backup : backups.names().reversed()) {
            Optional<Backups.Manifest> manifest = backups.manifestOf(backup);
            if (manifest.isPresent()) {
                if (manifest.get().cluster() != source.cluster()) {
                    throw new CommandException(
                            "this place has the backups of another cluster. Choose a new folder or prefix");
                }
                return manifest.get().number();
            }
        }
        return 0;
    }

    Result run() throws IOException {
        var catalog = new ArrayList<Backups.CatalogEntry>();
        var modules = new TreeMap<String, SavedFile>();
        for (Backups.CatalogEntry entry : source.entries()) {
            catalog.add(saveModule(entry, modules));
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
                                lists,
                                unreadable,
                                number,
                                saveDeletes()));
                mendEarlierBackups(modules.values());
            }
            return new Result(
                    name,
                    progress.versions(),
                    progress.bytes(),
                    copiedVersions.get(),
                    copiedBytes.get(),
                    source.entries().stream()
                            .filter(Backups.CatalogEntry::lacksItsModule)
                            .map(Backups.CatalogEntry::name)
                            .toList(),
                    unreadable);
        }
    }

    /** Without them, a restored bucket that follows its origin again would show those keys. */
    private List<SavedFile> saveDeletes() throws IOException {
        var files = new ArrayList<SavedFile>();
        for (String bucket : source.following()) {
            Iterator<List<String>> batches = origins.overridden(bucket, "")
                    .map(each -> bucket + "/" + each.key())
                    .gather(Gatherers.windowFixed(LIST_VERSIONS))
                    .iterator();
            while (batches.hasNext()) {
                files.add(backups.writeDeletes(name, batches.next()));
            }
        }
        return files;
    }

    /** Their content is shared with this one, and has been seen to. */
    private void mendEarlierBackups(Collection<SavedFile> modules) throws IOException {
        for (String backup : backups.names().reversed()) {
            Optional<Backups.Manifest> manifest = backup.equals(name) ? Optional.empty() : backups.manifestOf(backup);
            if (manifest.isEmpty()) {
                continue;
            }
            for (DuplicatedFile index : backups.indexFilesOf(backup, manifest.get())) {
                if (scrub.isDue(index.file())) {
                    index.mend();
                }
            }
            for (SavedFile old : manifest.get().modules().values()) {
                Optional<SavedFile> same = modules.stream()
                        .filter(own -> own.sha256().equals(old.sha256()))
                        .findAny();
                if (same.isPresent() && !isSound(old)) {
                    same.get().copyAs(backups.storage(), old.name());
                }
            }
        }
    }

    /** Only its size is looked at, unless it is due to be read. */
    private boolean isSound(SavedFile old) throws IOException {
        if (!scrub.isDue(old) && backups.storage().size(old.name()).orElse(0) == old.size()) {
            return true;
        }
        Optional<String> fault = old.faultIn(backups.storage());
        fault.ifPresent(text -> System.err.println("driftwood: " + text + ", so it is copied again"));
        return fault.isEmpty();
    }

    /** Returns the entry as the backup has it. */
    private Backups.CatalogEntry saveModule(Backups.CatalogEntry entry, Map<String, SavedFile> modules)
            throws IOException {
        if (entry.module().isEmpty() || modules.containsKey(entry.module())) {
            return entry;
        }
        try {
            modules.put(
                    entry.module(),
                    downloads
                            .download(
                                    "/v1/backup/modules/" + entry.module(),
                                    0,
                                    hash -> Backups.fileIn(name, "module-" + hash),
                                    () -> {})
                            .orElseThrow());
            return entry;
        } catch (Downloads.Unreadable _) {
            unreadable.add("the code of " + entry.name());
            return entry.withoutModule();
        }
    }

    /** A version that has gone since it was listed may have a successor, so its key is listed again. */
    private void save(String bucket, Progress progress) {
        if (source.following().contains(bucket)) {
            origins.copyDisplaced(bucket, "", OriginObjects.Overridden::isVersion)
                    .forEach(key -> unreadable.add(Backups.describe(0, bucket + "/" + key)));
        }
        nodes.versions(bucket, "", refusal -> {
                    System.err.println("driftwood: " + bucket + ": "
                            + refusal.json().at("/error/message").asText());
                    unreadable.add(Backups.describeOriginOf(bucket));
                })
                .map(version -> new SavedVersion(bucket, version, List.of()))
                .filter(listed -> part.stream().allMatch(own -> own.has(listed)))
                .map(this::withEarlierContent)
                .gather(nodes.concurrently(this::save))
                .gather(Version.byObject((Outcome outcome) -> outcome.version().key()))
                .forEachOrdered(outcomes -> {
                    String key = outcomes.getFirst().version().key();
                    List<Outcome> last = outcomes;
                    while (last.stream().anyMatch(Outcome::isGone)) {
                        last = nodes.versionsOf(bucket, key).stream()
                                .map(version -> save(new SavedVersion(bucket, version, List.of())))
                                .toList();
                    }
                    for (Outcome outcome : last) {
                        if (outcome.isUnreadable()) {
                            unreadable.add(Backups.describe(outcome.version().versionId(), bucket + "/" + key));
                        } else {
                            unlisted.add(outcome.saved().orElseThrow());
                            progress.add(outcome.version());
                        }
                    }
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

    /** If the key then has anything but that object, it counts as gone. */
    private Outcome copyAndSave(SavedVersion listed) {
        Version version = listed.version();
        if (!origins.copy(listed.bucket(), version.key())) {
            return new Outcome(version, Optional.empty(), true);
        }
        List<Version> now = nodes.versionsOf(listed.bucket(), version.key());
        return now.size() == 1 && now.getFirst().identity().equals(version.identity())
                ? save(new SavedVersion(listed.bucket(), now.getFirst(), listed.content()))
                : new Outcome(version, Optional.empty());
    }

    private Outcome save(SavedVersion listed) {
        Version version = listed.version();
        if (version.onlyAtItsOrigin()) {
            return copyAndSave(listed);
        }
        try {
            if (version.size() == 0
                    || (!listed.content().isEmpty() && isSound(listed.content().getFirst()))) {
                return new Outcome(version, Optional.of(listed));
            }
            copiedVersions.incrementAndGet();
            copiedBytes.addAndGet(version.size());
            String target = "/v1/backup/content" + NodeClient.path(listed.object()) + "?number=" + version.number()
                    + "&size=" + version.size();
            return new Outcome(
                    version,
                    downloads
                            .download(
                                    target,
                                    version.size(),
                                    _ -> listed.contentName(),
                                    () -> nodes.versionsOf(listed.bucket(), version.key()))
                            .map(file -> new SavedVersion(listed.bucket(), version, List.of(file))));
        } catch (Downloads.Unreadable _) {
            return new Outcome(version, Optional.empty(), true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
