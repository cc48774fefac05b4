package dev.driftwood.cli.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Removes old backups.
 *
 * <p><b>Why an answer that lacks something removes nothing more.</b> A backup goes only once enough later ones have been read and found
 * whole. One that seems unfinished or damaged does not count, and stays with its content. Of the newest, whose run has
 * seen to its content and can mend it, only the objects are read of which an older version is about to go.
 *
 * <p><b>Why no other run loses by it.</b> Each writes a list before it looks for content. One with an earlier name can no longer complete.
 * One with a later name is either seen here, or relies only on versions that the cluster still has, which the caller's backup has too.
 */
record Pruning(Backups backups) {
    private static final int READS_AT_ONCE = 16;

    /**
     * Removes what is older than so many whole backups, the newest of which the caller has just completed.
     *
     * @return why nothing was removed, if it was in doubt
     */
    Optional<String> keep(int count, String own) throws IOException {
        List<String> drafts = backups.storage().list(Backups.DRAFTS);
        List<String> names = backups.names();
        Optional<Backups.Manifest> newest = backups.manifestOf(own);
        if (newest.isEmpty() || !names.contains(own)) {
            return Optional.of("the place does not show this backup yet");
        }
        if (!names.getLast().equals(own)) {
            return Optional.of("another backup to the same place has begun");
        }
        var kept = new ArrayList<List<SavedFile>>();
        var unwanted = new ArrayList<String>();
        var sound = new HashSet<SavedFile>();
        int whole = 0;
        for (String name : names.reversed()) {
            Optional<Backups.Manifest> manifest = backups.manifestOf(name);
            if (manifest.filter(other -> other.cluster() != newest.get().cluster())
                    .isPresent()) {
                return Optional.of(name + " is a backup of another cluster");
            }
            if (whole == count) {
                unwanted.add(name);
                continue;
            }
            List<SavedFile> lists = manifest.isPresent() ? manifest.get().lists() : backups.listsOf(name);
            kept.add(lists.stream()
                    .filter(list -> backups.duplicated(list).read().isPresent())
                    .toList());
            if (kept.getLast().equals(lists)
                    && manifest.filter(this::hasAllElse).isPresent()
                    && (names.size() <= count
                            || name.equals(own)
                            || hasItsOwnContent(name, lists, newest.get().lists(), sound))) {
                whole++;
            }
        }
        for (String name : unwanted) {
            Optional<String> fault = faultInSuccessors(name, newest.get().lists(), sound);
            if (fault.isPresent()) {
                return Optional.of(fault.get() + ". Run backup with --verify");
            }
        }
        for (String name : unwanted) {
            remove(name, kept);
        }
        for (String draft : drafts) {
            backups.storage().delete(Backups.DRAFTS + "/" + draft);
        }
        return Optional.empty();
    }

    /** No later run looks at a file that the cluster's versions no longer need. */
    private boolean hasItsOwnContent(
            String backup, List<SavedFile> lists, List<SavedFile> newest, Set<SavedFile> sound) {
        var shared = new VersionCursor(backups.versionsIn(newest));
        Optional<String> fault = firstFault(
                backups.versionsIn(lists).filter(version -> shared.find(version).isEmpty()), sound);
        fault.ifPresent(text ->
                System.err.println("driftwood: the backup " + backup + " is not whole, and does not count: " + text));
        return fault.isEmpty();
    }

    /** In the newest backup's versions of the objects that have another in this one. */
    private Optional<String> faultInSuccessors(String backup, List<SavedFile> newest, Set<SavedFile> sound)
            throws IOException {
        var later = new AtomicReference<>(new VersionCursor(backups.versionsIn(newest)));
        return firstFault(
                backups.readableVersionsOf(backup).flatMap(version -> {
                    VersionCursor cursor = later.updateAndGet(
                            at -> at.hasPassed(version) ? new VersionCursor(backups.versionsIn(newest)) : at);
                    return cursor.find(version).isPresent() ? Stream.empty() : cursor.ofLastObject().stream();
                }),
                sound);
    }

    /** @param sound the files that need not be read again */
    private Optional<String> firstFault(Stream<SavedVersion> versions, Set<SavedFile> sound) {
        return versions.flatMap(version -> version.content().stream())
                .filter(file -> !sound.contains(file))
                .gather(Gatherers.mapConcurrent(
                        READS_AT_ONCE, file -> Map.entry(file, file.faultIn(backups.storage()))))
                .flatMap(read -> {
                    if (read.getValue().isEmpty()) {
                        sound.add(read.getKey());
                    }
                    return read.getValue().stream();
                })
                .findFirst();
    }

    /** But for its lists and its content. */
    private boolean hasAllElse(Backups.Manifest manifest) {
        return manifest.unreadable().isEmpty()
                && manifest.deletes().stream()
                        .allMatch(file -> backups.duplicated(file).read().isPresent())
                && manifest.modules().values().stream()
                        .allMatch(module -> module.faultIn(backups.storage()).isEmpty());
    }

    /**
     * Removes a backup, and the content that no kept one lists. Its manifest goes first and its lists last, so a removal that is
     * cut short leaves an unfinished backup, which the next one removes.
     */
    void remove(String backup, List<List<SavedFile>> kept) throws IOException {
        Storage storage = backups.storage();
        for (SavedFile manifest : backups.manifestFilesOf(backup)) {
            for (SavedFile copy : backups.duplicated(manifest).copies()) {
                storage.delete(copy.name());
            }
        }
        List<VersionCursor> others = cursorsIn(kept);
        for (var versions = backups.readableVersionsOf(backup).iterator(); versions.hasNext(); ) {
            SavedVersion version = versions.next();
            // Runs that began together may have put their lists in one folder.
            if (others.stream().anyMatch(other -> other.hasPassed(version))) {
                others = cursorsIn(kept);
            }
            if (others.stream().allMatch(other -> other.find(version).isEmpty())) {
                storage.delete(version.contentName());
            }
        }
        for (String file : storage.list(Backups.folderOf(backup))) {
            storage.delete(Backups.fileIn(backup, file));
        }
        storage.delete(Backups.folderOf(backup));
    }

    private List<VersionCursor> cursorsIn(List<List<SavedFile>> kept) {
        return kept.stream()
                .map(lists -> new VersionCursor(backups.versionsIn(lists)))
                .toList();
    }
}
