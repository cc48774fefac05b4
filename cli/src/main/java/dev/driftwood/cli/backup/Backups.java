package dev.driftwood.cli.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The backups in one place. They share their content, so each costs what is new.
 *
 * <pre>
 * content/XXX/HASH                          the bytes of one version
 * backups/TIME/versions-NUMBER-SHA256.jsonl its versions, in the order of their names and then the newest first
 * backups/TIME/module-SHA256                of a function
 * backups/TIME/manifest-SHA256.json         the catalog, and the names of the lists. It is written last
 * </pre>
 */
record Backups(Storage storage) {
    static final int FORMAT = 1;
    static final String DRAFTS = "driftwood-drafts";

    private static final String FOLDER = "backups";
    private static final String LIST = "versions";
    private static final String MANIFEST = "manifest";
    private static final DateTimeFormatter NAME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss-SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** An entry of the cluster's catalog, which only a cluster can read. */
    record CatalogEntry(String section, String name, String value, String module) {
        boolean isBucket() {
            return section.equals("buckets");
        }

        boolean lacksItsModule() {
            return section.equals("functions") && module.isEmpty();
        }
    }

    /** @param unreadable names, for people, each version and module that it lacks because the cluster could not read it */
    record Manifest(
            int format,
            long cluster,
            String began,
            String ended,
            long versions,
            long bytes,
            List<CatalogEntry> catalog,
            Map<String, SavedFile> modules,
            List<SavedFile> lists,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unreadable) {}

    /** The oldest first, whether or not they are complete. */
    List<String> names() throws IOException {
        return storage.list(FOLDER).stream()
                .filter(name -> name.matches("\\d{8}T\\d{6}-\\d{3}Z"))
                .toList();
    }

    /** It follows every other, even if the clock has gone back. Parts that begin together get different ones. */
    String nextName(Instant now, Part part) throws IOException {
        Instant earliest = names().stream()
                .map(name -> NAME.parse(name, Instant::from).plusMillis(1))
                .reduce(now, BinaryOperator.maxBy(Comparator.naturalOrder()));
        return NAME.format(earliest.plusMillis(Math.floorMod(part.number() - earliest.toEpochMilli(), part.count())));
    }

    /** Nothing if the backup did not finish. */
    Optional<SavedFile> manifestFileOf(String backup) throws IOException {
        return filesOf(backup, MANIFEST).stream().findAny();
    }

    /** Nothing if it is damaged either, so that a new backup can always be made. */
    Optional<SavedFile> soundManifestFileOf(String backup) throws IOException {
        return manifestFileOf(backup).filter(this::isSound);
    }

    /** Its content is shared with other backups, and is not read. */
    boolean hasSoundListsAndModules(Manifest manifest) {
        return Stream.concat(manifest.lists().stream(), manifest.modules().values().stream())
                .allMatch(this::isSound);
    }

    private boolean isSound(SavedFile file) {
        try {
            file.copyTo(storage, OutputStream.nullOutputStream());
            return true;
        } catch (CommandException damage) {
            System.err.println("driftwood: " + damage.getMessage());
            return false;
        }
    }

    Manifest read(SavedFile manifest) {
        Manifest read = Json.parse(manifest.readText(storage), Manifest.class);
        if (read.format() != FORMAT) {
            throw new CommandException(manifest.name() + " was written by a later release");
        }
        return read;
    }

    /** As far as the backup came. */
    List<SavedFile> listsOf(String backup) throws IOException {
        return filesOf(backup, LIST + "-\\d+");
    }

    List<SavedVersion> versionsIn(SavedFile list) {
        return list.readText(storage)
                .lines()
                .map(line -> Json.parse(line, SavedVersion.class))
                .toList();
    }

    Stream<SavedVersion> versionsIn(List<SavedFile> lists) {
        return lists.stream().flatMap(list -> versionsIn(list).stream());
    }

    SavedFile writeList(String backup, int number, List<SavedVersion> versions) throws IOException {
        String text = versions.stream().map(Json::compact).collect(Collectors.joining("\n"));
        return SavedFile.write(
                storage,
                text,
                hash -> fileIn(backup, String.format(Locale.ROOT, "%s-%08d-%s.jsonl", LIST, number, hash)));
    }

    void complete(String backup, Manifest manifest) throws IOException {
        // Another run may have taken this one for abandoned, and removed what it relies on.
        if (!names().getLast().equals(backup) || !listsOf(backup).equals(manifest.lists())) {
            throw new CommandException("another backup to the same place began meanwhile. Run one at a time");
        }
        SavedFile.write(storage, Json.pretty(manifest), hash -> fileIn(backup, MANIFEST + "-" + hash + ".json"));
    }

    static String fileIn(String backup, String name) {
        return FOLDER + "/" + backup + "/" + name;
    }

    /**
     * Removes all but so many whole backups, the newest of which the caller has just completed.
     *
     * <p><b>Why no other run loses by it.</b> Each writes a list before it looks for content. One with an earlier name can no longer complete.
     * One with a later name is either seen here, or finds this backup complete and relies on no older one.
     *
     * @return false if a later backup has begun, and nothing was removed
     */
    boolean prune(String own, int keep) throws IOException {
        List<String> drafts = storage.list(DRAFTS);
        List<String> names = names();
        if (!names.getLast().equals(own)) {
            return false;
        }
        var kept = new ArrayList<Manifest>();
        var unwanted = new ArrayList<String>();
        for (String name : names.reversed()) {
            long whole = kept.stream()
                    .filter(manifest -> manifest.unreadable().isEmpty())
                    .count();
            if (whole == keep || manifestFileOf(name).isEmpty()) {
                unwanted.add(name);
            } else {
                // One that is damaged or lacks something does not count, and stays until enough whole ones are newer.
                soundManifestFileOf(name)
                        .map(this::read)
                        .filter(this::hasSoundListsAndModules)
                        .ifPresent(kept::add);
            }
        }
        for (String name : unwanted) {
            remove(name, kept);
        }
        for (String draft : drafts) {
            storage.delete(DRAFTS + "/" + draft);
        }
        return true;
    }

    /**
     * Removes a backup, and the content that none of the kept ones has. Its manifest goes first and its lists last, so a removal that is
     * cut short leaves an unfinished backup, which the next one removes.
     */
    void remove(String backup, List<Manifest> kept) throws IOException {
        for (SavedFile manifest : filesOf(backup, MANIFEST)) {
            storage.delete(manifest.name());
        }
        List<VersionCursor> others = cursorsIn(kept);
        for (var versions = readableVersionsOf(backup).iterator(); versions.hasNext(); ) {
            SavedVersion version = versions.next();
            // Runs that began together may have put their lists in one folder.
            if (others.stream().anyMatch(other -> other.hasPassed(version))) {
                others = cursorsIn(kept);
            }
            if (others.stream().allMatch(other -> other.find(version).isEmpty())) {
                storage.delete(version.contentName());
            }
        }
        for (String file : storage.list(FOLDER + "/" + backup)) {
            storage.delete(fileIn(backup, file));
        }
        storage.delete(FOLDER + "/" + backup);
    }

    private List<VersionCursor> cursorsIn(List<Manifest> manifests) {
        return manifests.stream()
                .map(manifest -> new VersionCursor(versionsIn(manifest.lists())))
                .toList();
    }

    /** A damaged list is passed over, so that a new backup can always be made. */
    Stream<SavedVersion> readableVersionsOf(String backup) throws IOException {
        return listsOf(backup).stream().flatMap(list -> {
            try {
                return versionsIn(list).stream();
            } catch (CommandException damage) {
                System.err.println("driftwood: " + damage.getMessage());
                return Stream.empty();
            }
        });
    }

    private List<SavedFile> filesOf(String backup, String kind) throws IOException {
        var files = new ArrayList<SavedFile>();
        Pattern pattern = Pattern.compile(kind + "-(\\w+)\\.jsonl?");
        for (String file : storage.list(FOLDER + "/" + backup)) {
            Matcher hash = pattern.matcher(file);
            if (hash.matches()) {
                String name = fileIn(backup, file);
                files.add(new SavedFile(name, storage.size(name).orElse(0), hash.group(1)));
            }
        }
        return files;
    }
}
