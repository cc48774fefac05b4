package dev.driftwood.node;

import dev.driftwood.continuation.memory.WrittenPages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What a node needs of the kernel and of the file system under its data folder, as found when it starts.
 *
 * @param fileSystem its type, as {@code mount} names it
 * @param overcommitMode the value of {@code vm.overcommit_memory}
 * @param findsWrittenPages whether the kernel tells which pages a function has written
 */
record KernelRequirementsCheck(String fileSystem, String overcommitMode, boolean findsWrittenPages) {
    private static final Set<String> WITHOUT_HARD_LINKS = Set.of("vfat", "msdos", "exfat", "vboxsf");
    private static final Set<String> SUPPORTED = Set.of("ext4", "xfs");
    private static final Set<String> COPY_ON_WRITE = Set.of("btrfs", "zfs", "bcachefs", "f2fs");
    private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");
    private static final String NEVER_OVERCOMMIT = "2";

    /** It writes nothing, since a node must be able to start on a full disk. */
    static KernelRequirementsCheck of(Path dataDir) throws IOException {
        return new KernelRequirementsCheck(
                Files.getFileStore(dataDir).type(),
                Files.readAllLines(Path.of("/proc/sys/vm/overcommit_memory")).getFirst(),
                !WrittenPages.best().equals(WrittenPages.ALL));
    }

    /**
     * Returns a warning for each thing that the node can run without, at a cost.
     *
     * @throws IOException if it cannot run here
     */
    List<String> warnings() throws IOException {
        if (WITHOUT_HARD_LINKS.contains(fileSystem)) {
            throw new IOException(onThisFileSystem("which has no hard links, so no large object could be saved"));
        }
        var warnings = new ArrayList<String>();
        if (COPY_ON_WRITE.contains(fileSystem)) {
            warnings.add(onThisFileSystem(
                    "which needs free space even to overwrite a file, so this node cannot vote once the disk is full"));
        } else if (IN_MEMORY.contains(fileSystem)) {
            warnings.add(onThisFileSystem("which loses everything when the machine stops"));
        } else if (!SUPPORTED.contains(fileSystem)) {
            warnings.add(onThisFileSystem("which is not known to keep what it has synced through a power cut"));
        }
        if (overcommitMode.equals(NEVER_OVERCOMMIT)) {
            warnings.add(
                    "vm.overcommit_memory is 2, so each running function counts as over 512 MiB, and few can run at once. Set it to 0");
        }
        if (!findsWrittenPages) {
            warnings.add(
                    "This kernel does not tell which pages a function has written, so moving a function compares all of its memory. Linux 6.7 and later do");
        }
        return warnings;
    }

    private String onThisFileSystem(String fault) {
        return "The data folder is on %s, %s. Put data_dir on ext4 or XFS".formatted(fileSystem, fault);
    }
}
