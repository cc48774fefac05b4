package dev.driftwood.cli.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Removes old backups.
 *
 * <p><b>Why an answer that lacks something removes nothing more.</b> A backup goes only once enough later ones have been read and found
 * whole. One that seems unfinished or damaged does not count, and stays with its content.
 *
 * <p><b>Why no other run loses by it.</b> Each writes a list before it looks for content. One with an earlier name can no longer complete.
 * One with a later name is either seen here, or relies only on versions that the cluster still has, which the caller's backup has too.
 */
record Pruning(Backups backups) {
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
                    && manifest.filter(this::hasAllElse).isPresent()) {
                whole++;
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

    /** Its content is shared with other backups, and is not read. */
    private boolean hasAllElse(Backups.Manifest manifest) {
        return manifest.unreadable().isEmpty()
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
