package dev.driftwood.cli.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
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
 * backups/TIME/deletes-SHA256.json          keys that were deleted while their bucket followed an origin
 * backups/TIME/module-SHA256                of a function
 * backups/TIME/manifest-SHA256.json         the catalog, and the names of the lists. It is written last
 * backups/TIME/copy-of-...                  each list and the manifest once more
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

        CatalogEntry withoutModule() {
            return new CatalogEntry(section, name, value, "");
        }
    }

    /**
     * @param unreadable names, for people, each version and module that it lacks because the cluster could not read it
     * @param number counts the place's backups from 1. It is 0 in one that was written with one copy of each file
     */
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
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unreadable,
            long number,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<SavedFile> deletes) {
        boolean hasTwoCopies() {
            return number > 0;
        }

        List<String> unreadableUnder(String prefix) {
            String start = " of " + Json.compact(prefix).replaceFirst("\"$", "");
            return unreadable.stream()
                    .filter(what -> what.contains(start) || what.equals(describeOriginOf(prefix.split("/", 2)[0])))
                    .toList();
        }

        boolean lacksAVersionOf(String object) {
            return unreadable.stream().anyMatch(what -> what.endsWith(" of " + Json.compact(object)));
        }
    }

    /** As a manifest names a version that it lacks. */
    static String describe(long versionId, String object) {
        return "the version " + (versionId == 0 ? "null" : versionId) + " of " + Json.compact(object);
    }

    static String describeOriginOf(String bucket) {
        return "what is only at the origin of " + Json.compact(bucket + "/");
    }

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

    /** None if the backup did not finish. */
    List<SavedFile> manifestFilesOf(String backup) throws IOException {
        return filesOf(backup, MANIFEST);
    }

    /** Nothing if the backup did not finish, or its manifest is damaged. */
    Optional<Manifest> manifestOf(String backup) throws IOException {
        Optional<Manifest> manifest = manifestFilesOf(backup).stream()
                .flatMap(file -> duplicated(file).read().stream())
                .findFirst()
                .map(text -> Json.parse(text, Manifest.class));
        if (manifest.filter(read -> read.format() != FORMAT).isPresent()) {
            throw new CommandException("the backup " + backup + " was written by a later release");
        }
        return manifest;
    }

    /** Stands in for one that is lost. It has the buckets without their settings, and no other entry of the catalog. */
    Manifest manifestFromLists(String backup) throws IOException {
        List<SavedFile> lists = listsOf(backup);
        var sizes = new LongSummaryStatistics();
        var buckets = new LinkedHashSet<CatalogEntry>();
        readableVersionsIn(lists, _ -> {}).forEach(saved -> {
            sizes.accept(saved.version().size());
            buckets.add(new CatalogEntry("buckets", saved.bucket(), "", ""));
        });
        String began = NAME.parse(backup, Instant::from).toString();
        return new Manifest(
                FORMAT,
                0,
                began,
                "",
                sizes.getCount(),
                sizes.getSum(),
                List.copyOf(buckets),
                Map.of(),
                lists,
                List.of(),
                0,
                List.of());
    }

    /** As far as the backup came. */
    List<SavedFile> listsOf(String backup) throws IOException {
        return filesOf(backup, LIST + "-\\d+");
    }

    DuplicatedFile duplicated(SavedFile listOrManifest) {
        return new DuplicatedFile(storage, listOrManifest);
    }

    List<DuplicatedFile> indexFilesOf(String backup, Manifest manifest) throws IOException {
        return Stream.of(manifestFilesOf(backup), manifest.lists(), manifest.deletes())
                .flatMap(List::stream)
                .map(this::duplicated)
                .toList();
    }

    /** It throws at a list that is damaged. */
    Stream<SavedVersion> versionsIn(List<SavedFile> lists) {
        return lists.stream().flatMap(this::versionsIn);
    }

    private Stream<SavedVersion> versionsIn(SavedFile list) {
        return duplicated(list).require().lines().map(line -> Json.parse(line, SavedVersion.class));
    }

    /** A damaged list is passed over, so that a new backup can always be made. */
    Stream<SavedVersion> readableVersionsOf(String backup) throws IOException {
        return readableVersionsIn(listsOf(backup), fault -> System.err.println("driftwood: " + fault));
    }

    Stream<SavedVersion> readableVersionsIn(List<SavedFile> lists, Consumer<String> faults) {
        return lists.stream().flatMap(list -> {
            try {
                return versionsIn(list);
            } catch (SavedFile.Damage damage) {
                faults.accept(String.valueOf(damage.getMessage()));
                return Stream.empty();
            }
        });
    }

    SavedFile writeList(String backup, int number, List<SavedVersion> versions) throws IOException {
        String text = versions.stream().map(Json::compact).collect(Collectors.joining("\n"));
        return DuplicatedFile.write(
                storage,
                text,
                hash -> fileIn(backup, String.format(Locale.ROOT, "%s-%08d-%s.jsonl", LIST, number, hash)));
    }

    SavedFile writeDeletes(String backup, List<String> objects) throws IOException {
        return DuplicatedFile.write(
                storage, Json.compact(objects), hash -> fileIn(backup, "deletes-" + hash + ".json"));
    }

    void complete(String backup, Manifest manifest) throws IOException {
        // A later run may have removed this one, and what it relies on.
        if (names().stream().anyMatch(other -> other.compareTo(backup) > 0)) {
            throw new CommandException("another backup to the same place began meanwhile. Run one at a time");
        }
        for (SavedFile list : manifest.lists()) {
            if (duplicated(list).read().isEmpty()) {
                throw new CommandException("the place does not give back " + list.name() + " as it was written");
            }
        }
        var _ = DuplicatedFile.write(
                storage, Json.pretty(manifest), hash -> fileIn(backup, MANIFEST + "-" + hash + ".json"));
    }

    static String folderOf(String backup) {
        return FOLDER + "/" + backup;
    }

    static String fileIn(String backup, String name) {
        return folderOf(backup) + "/" + name;
    }

    /** Those of which either copy is there. */
    private List<SavedFile> filesOf(String backup, String kind) throws IOException {
        Pattern pattern = Pattern.compile("(?:" + DuplicatedFile.SECOND + ")?(" + kind + "-(\\w+)\\.jsonl?)");
        return storage.list(folderOf(backup)).stream()
                .map(pattern::matcher)
                .filter(Matcher::matches)
                .map(file -> new SavedFile(fileIn(backup, file.group(1)), SavedFile.UNKNOWN_SIZE, file.group(2)))
                .distinct()
                .sorted(Comparator.comparing(SavedFile::name))
                .toList();
    }
}
