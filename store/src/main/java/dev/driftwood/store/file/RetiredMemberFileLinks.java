package dev.driftwood.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files that a retired member's tables name for as long as those tables are kept. They may be the last copy of
 * another cluster's objects, or of writes that a revival lost, and the new member would delete the files as garbage. So each
 * gets a second name in the retired folder, which takes no room until then.
 */
public final class RetiredMemberFileLinks {
    private static final Logger log = LoggerFactory.getLogger(RetiredMemberFileLinks.class);

    /** A second name must be on the same disk as the first. */
    private static final String ON_AN_EXTRA_DISK = "retired";

    private RetiredMemberFileLinks() {}

    /** Call it before the store starts. It does nothing if it has been done for this folder. */
    public static void keep(DiskFolders folders, Path retired) throws IOException {
        keep(folders.main(), retired, retired);
        for (Path extra : extraFoldersInUse(folders)) {
            Path root = folders.rootIn(extra);
            keep(root, retired, root.resolve(ON_AN_EXTRA_DISK).resolve(retired.getFileName()));
        }
    }

    /** Frees what the extra disks keep for retired folders other than these. */
    public static void keepOnly(DiskFolders folders, List<Path> retired) throws IOException {
        for (Path extra : extraFoldersInUse(folders)) {
            File[] kept =
                    folders.rootIn(extra).resolve(ON_AN_EXTRA_DISK).toFile().listFiles();
            for (File links : Objects.requireNonNullElse(kept, new File[0])) {
                if (retired.stream().noneMatch(folder -> folder.endsWith(links.getName()))) {
                    FileTree.delete(links.toPath());
                }
            }
        }
    }

    private static List<Path> extraFoldersInUse(DiskFolders folders) throws IOException {
        return folders.hasHadExtraDisks() ? folders.extra() : List.of();
    }

    private static void keep(Path shelf, Path retired, Path into) {
        Path kept = into.resolve("objects");
        if (Files.exists(kept) || !Files.exists(retired.resolve("groups")) || !Files.exists(shelf)) {
            return;
        }
        try {
            Path draft = into.resolve("objects.draft");
            FileTree.delete(draft);
            Files.createDirectories(draft);
            try (var folders = Files.newDirectoryStream(shelf, BlobFolders.FOLDER_PREFIX + "*")) {
                for (Path folder : folders) {
                    Path links = Files.createDirectory(draft.resolve(folder.getFileName()));
                    FileTree.link(folder, links);
                    ChecksummedFile.syncFolder(links);
                }
            }
            ChecksummedFile.syncFolder(draft);
            Files.move(draft, kept, ATOMIC_MOVE);
            ChecksummedFile.syncFolder(into);
        } catch (IOException failure) {
            log.warn(
                    "{} will not have its object files. If you need them, copy {} now: {}",
                    retired,
                    shelf,
                    failure.toString());
        }
    }
}
