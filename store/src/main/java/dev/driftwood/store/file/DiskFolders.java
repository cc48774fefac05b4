package dev.driftwood.store.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Where a node keeps its files.
 *
 * @param main on the disk that has the logs and tables too
 * @param extra a folder on each further disk. None is ever created, since its disk may just not be mounted
 */
public record DiskFolders(Path main, List<Path> extra) {
    public DiskFolders(Path main) {
        this(main, List.of());
    }

    /** The size of the disks that are there. Folders on one file system count once. */
    public long capacityBytes() {
        Map<Object, Long> sizes = new HashMap<>();
        for (Path folder : Stream.concat(Stream.of(main.resolveSibling("")), extra.stream())
                .toList()) {
            try {
                sizes.put(
                        Files.getAttribute(folder, "unix:dev"), folder.toFile().getTotalSpace());
            } catch (IOException _) {
                // A disk that is missing holds nothing.
            }
        }
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }

    /**
     * The part of an extra folder that belongs to this data folder. A node deletes the files that its tables do not name, so it
     * must never see those of another node, or of another data folder.
     */
    Path rootIn(Path extraFolder) throws IOException {
        return extraFolder.resolve("objects-" + mainLabel().hex());
    }

    /** The main disk is labelled when it is first given another. */
    boolean hasHadExtraDisks() throws IOException {
        return DiskLabel.in(main).isPresent();
    }

    DiskLabel mainLabel() throws IOException {
        return DiskLabel.of(Files.createDirectories(main));
    }
}
