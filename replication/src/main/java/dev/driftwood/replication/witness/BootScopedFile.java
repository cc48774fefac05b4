package dev.driftwood.replication.witness;

import dev.driftwood.base.FatalError;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.net.identity.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's file in memory. It outlives the process but not the boot, and is in no copy of the data folder. It is in
 * the folder that systemd provides, or else in one of this user's own under {@code /dev/shm}. A machine that has no such
 * place, or no room in it, seems to reboot with every start of the node, which is safe. Not thread-safe.
 */
public final class BootScopedFile {
    private static final Logger log = LoggerFactory.getLogger(BootScopedFile.class);
    private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");
    private static final int OWNER_ONLY = 0700;
    private static final int PERMISSION_BITS = 0777;

    private final Path path;

    /** Null if it cannot be used. */
    private @Nullable DoubleBufferedFile file;

    BootScopedFile(NodeId member) {
        path = pathOf(member.toString());
        try {
            prepare(path.resolveSibling(""));
            file = DoubleBufferedFile.inMemory(path);
        } catch (IOException e) {
            warn(e);
        }
    }

    /** Where the file is, for the member whose state folder has that name. A lab deletes it to stand for a reboot. */
    public static Path pathOf(String member) {
        String provided = System.getenv("RUNTIME_DIRECTORY");
        return Path.of(provided != null ? provided.split(":", -1)[0] : "/dev/shm/driftwood-" + user(), member);
    }

    /** Empty if it is absent or in doubt. */
    Optional<byte[]> read() {
        try {
            if (file == null) {
                return Optional.empty();
            }
            // V37 wrote the whole file anew each time.
            return file.value().isPresent()
                    ? file.value()
                    : FormatVersion.checksummedFile(path).read();
        } catch (IOException e) {
            warn(e);
            return Optional.empty();
        }
    }

    /** Afterwards the file has these contents, or is gone. It never keeps older ones. */
    void replace(byte[] contents) {
        try {
            if (file != null) {
                file.write(contents);
            }
        } catch (IOException e) {
            warn(e);
            delete();
        }
    }

    /** Nothing more is written. */
    void delete() {
        try {
            if (file != null) {
                close();
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw FatalError.stop("cannot delete " + path, e);
        }
    }

    /** Leaves the file for the next process. */
    void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    /** Anybody may make a folder in {@code /dev/shm}, and one that others can write proves nothing. */
    private static void prepare(Path folder) throws IOException {
        if (!Files.exists(folder)) {
            Files.createDirectories(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        Map<String, Object> found = Files.readAttributes(folder, "unix:uid,mode", LinkOption.NOFOLLOW_LINKS);
        if (!(found.get("uid") instanceof Integer owner && Integer.toUnsignedLong(owner) == user())
                || !(found.get("mode") instanceof Integer mode && (mode & PERMISSION_BITS) == OWNER_ONLY)) {
            throw new IOException(folder + " must belong to this user, with mode 0700");
        }
        if (!IN_MEMORY.contains(Files.getFileStore(folder).type())) {
            throw new IOException(folder + " is not in memory");
        }
    }

    private static long user() {
        try {
            return Integer.toUnsignedLong((Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void warn(IOException cause) {
        log.warn("Cannot use {}, so a restart of this node will count as a reboot: {}", path, cause.toString());
    }
}
