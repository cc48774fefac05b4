package dev.driftwood.store.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Optional;

/** The file {@code disk-ID}, by which a disk is known wherever it is mounted. The id is in its name, so no damaged byte changes it. */
record DiskLabel(Path root, long id) {
    private static final String PREFIX = "disk-";
    private static final byte[] TEXT = "Driftwood knows this disk by the name of this file.\n".getBytes(UTF_8);

    static Optional<DiskLabel> in(Path root) throws IOException {
        if (!Files.isDirectory(root)) {
            return Optional.empty();
        }
        try (var labels = Files.newDirectoryStream(root, PREFIX + "[0-9a-f]".repeat(2 * Long.BYTES))) {
            Iterator<Path> found = labels.iterator();
            if (!found.hasNext()) {
                return Optional.empty();
            }
            String name = found.next().getFileName().toString();
            return Optional.of(new DiskLabel(root, HexFormat.fromHexDigitsToLong(name.substring(PREFIX.length()))));
        }
    }

    /** Labels the folder, unless it has a label. */
    static DiskLabel of(Path root) throws IOException {
        Optional<DiskLabel> found = in(root);
        if (found.isPresent()) {
            return found.get();
        }
        var label = new DiskLabel(root, new SecureRandom().nextLong());
        ChecksummedFile.replaceWhole(label.path(), TEXT);
        return label;
    }

    String hex() {
        return HexFormat.of().toHexDigits(id);
    }

    /** Fails if the disk is gone, has been emptied, or cannot be read or changed. The read asks the device, and no cache. */
    void probe() throws IOException {
        try (var file = new DirectFile(path())) {
            var _ = file.read(0, 1);
        }
        Files.setLastModifiedTime(path(), Files.getLastModifiedTime(path()));
    }

    private Path path() {
        return root.resolve(PREFIX + hex());
    }
}
