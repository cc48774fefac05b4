package dev.driftwood.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files that a retired member's tables name for as long as those tables are kept. They may be the last copy of
 * another cluster's objects, or of writes that a revival lost, and the new member would delete the files as garbage. So each
 * gets a second name in the retired folder, which takes no room until then.
 */
public final class RetiredFiles {
    private static final Logger log = LoggerFactory.getLogger(RetiredFiles.class);

    private RetiredFiles() {}

    /** Call it before the store starts. It does nothing if it has been done for this folder. */
    public static void keep(Path shelf, Path retired) {
        Path kept = retired.resolve("objects");
        if (Files.exists(kept) || !Files.exists(retired.resolve("groups")) || !Files.exists(shelf)) {
            return;
        }
        try {
            Path draft = retired.resolve("objects.draft");
            FileTree.delete(draft);
            Files.createDirectory(draft);
            try (var folders = Files.newDirectoryStream(shelf, BlobFolders.FOLDER_PREFIX + "*")) {
                for (Path folder : folders) {
                    Path links = Files.createDirectory(draft.resolve(folder.getFileName()));
                    FileTree.link(folder, links);
                    ChecksummedFile.syncFolder(links);
                }
            }
            ChecksummedFile.syncFolder(draft);
            Files.move(draft, kept, ATOMIC_MOVE);
            ChecksummedFile.syncFolder(retired);
        } catch (IOException failure) {
            log.warn(
                    "{} will not have its object files. If you need them, copy {} now: {}",
                    retired,
                    shelf,
                    failure.toString());
        }
    }
}
