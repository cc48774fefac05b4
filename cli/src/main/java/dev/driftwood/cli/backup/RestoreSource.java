package dev.driftwood.cli.backup;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Gives out what is sound in one backup, and names the rest as it meets it. Thread-safe. */
final class RestoreSource {
    private final Backups backups;
    private final String name;
    private final boolean hasManifest;
    private final Backups.Manifest manifest;
    private final Set<String> faults = new ConcurrentSkipListSet<>();

    /** Unless one is chosen, it is the newest that finished. Without a sound manifest, a backup still has its objects. */
    RestoreSource(Backups backups, String place, Optional<String> chosen) throws IOException {
        this.backups = backups;
        List<String> names = backups.names();
        if (names.isEmpty()) {
            throw new CommandException(place + " has no backup");
        }
        this.name = chosen.isPresent() ? chosen.get() : newestFinished(names);
        if (!names.contains(name)) {
            throw new CommandException("the backup " + name + " does not exist. Choose another with --backup. " + place
                    + " has " + String.join(", ", names));
        }
        if (chosen.isEmpty() && !name.equals(names.getLast())) {
            report("the backup " + names.getLast() + " did not finish: it has no manifest. This is the earlier "
                    + name);
        }
        Optional<Backups.Manifest> sound = backups.manifestOf(name);
        this.hasManifest = sound.isPresent();
        this.manifest = hasManifest ? sound.orElseThrow() : backups.manifestFromLists(name);
        if (!hasManifest) {
            report("the backup " + name
                    + (backups.manifestFilesOf(name).isEmpty()
                            ? " did not finish: it has no manifest. It may lack any object, and lacks"
                            : " has a damaged manifest, and so lacks")
                    + " its functions, keys, presets, triggers and buckets' settings");
        }
    }

    private String newestFinished(List<String> names) throws IOException {
        for (String backup : names.reversed()) {
            if (!backups.manifestFilesOf(backup).isEmpty()) {
                return backup;
            }
        }
        throw new CommandException("the backup " + names.getLast()
                + " did not finish: it has no manifest. To restore the objects that it has, name it with --backup");
    }

    String name() {
        return name;
    }

    Backups.Manifest manifest() {
        return manifest;
    }

    boolean hasManifest() {
        return hasManifest;
    }

    List<String> faults() {
        return List.copyOf(faults);
    }

    void report(String fault) {
        if (faults.add(fault)) {
            System.err.println("driftwood: " + fault);
        }
    }

    /** Each object's versions, the newest first. */
    Stream<List<SavedVersion>> objects(Predicate<SavedVersion> which) {
        return backups.readableVersionsIn(
                        manifest.lists(), fault -> report("the objects in a list are unknown: " + fault))
                .filter(which)
                .gather(Version.byObject(SavedVersion::object));
    }

    /** The objects that were deleted while their bucket followed an origin. */
    Stream<String> deletes() {
        return manifest.deletes().stream().flatMap(file -> {
            Optional<String> text = backups.duplicated(file).read();
            if (text.isEmpty()) {
                report(file.name() + " is missing or damaged, so following an origin again brings deleted keys back");
            }
            return text.stream().flatMap(json -> Stream.of(Json.parse(json, String[].class)));
        });
    }

    /** Reads all of its bytes. */
    Optional<String> faultOf(SavedVersion saved) {
        long id = saved.version().versionId();
        return saved.content().stream()
                .flatMap(file -> file.faultIn(backups.storage()).stream())
                .findAny()
                .map(fault -> saved.object() + (id == 0 ? "" : ", version " + id) + ": " + fault);
    }

    boolean check(SavedVersion saved) {
        return passes(faultOf(saved));
    }

    /** Returns the entry without its module if that is bad. */
    Backups.CatalogEntry checked(Backups.CatalogEntry entry) {
        Optional<String> fault = Optional.ofNullable(manifest.modules().get(entry.module()))
                .flatMap(module -> module.faultIn(backups.storage()));
        return passes(fault.map(text -> "the code of " + entry.name() + ": " + text)) ? entry : entry.withoutModule();
    }

    private boolean passes(Optional<String> fault) {
        fault.ifPresent(this::report);
        return fault.isEmpty();
    }

    /** A restore does not miss one of two copies, but whoever checks a backup wants to know. */
    void checkCopies() throws IOException {
        if (manifest.hasTwoCopies()) {
            backups.indexFilesOf(name, manifest).forEach(file -> file.faults().forEach(this::report));
        }
    }

    /** The files of a place that has gone, such as an unmounted one, only seemed lost. */
    void requireStillThere() throws IOException {
        if (backups.manifestOf(name).isEmpty()) {
            throw new CommandException("the backup " + name + " has disappeared. Once it is back, run this again");
        }
    }

    /** Posts one line of JSON, and then the bytes that it describes. */
    Response post(NodeClient node, String target, Object description, List<SavedFile> content) {
        // The HTTP library closes no stream of a request that fails, and each holds a connection or a descriptor.
        var opened = new ArrayList<InputStream>();
        var parts = new ArrayList<>(List.of(BodyPublishers.ofString(Json.compact(description) + "\n")));
        try {
            for (SavedFile file : content) {
                InputStream bytes = file.open(backups.storage());
                opened.add(bytes);
                parts.add(BodyPublishers.fromPublisher(BodyPublishers.ofInputStream(() -> bytes), file.size()));
            }
            return node.send("POST", target, BodyPublishers.concat(parts.toArray(BodyPublisher[]::new)));
        } finally {
            opened.forEach(RestoreSource::close);
        }
    }

    private static void close(InputStream file) {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
