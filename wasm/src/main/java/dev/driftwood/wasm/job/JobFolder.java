package dev.driftwood.wasm.job;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;

/**
 * A private temporary folder that does not outlast its process for long. The process holds a lock on a file in it, which
 * the kernel releases if the process is killed. The next process to need a folder deletes those that nobody has locked.
 */
final class JobFolder implements AutoCloseable {
    private static final String PREFIX = "driftwood-prepare";
    private static final String LOCK = "owner.lock";

    static {
        // Only before this process has any folder: closing a file would release the process's own lock on it.
        deleteAbandoned(Path.of(System.getProperty("java.io.tmpdir")));
    }

    private final Path path = Files.createTempDirectory(PREFIX);
    private final FileChannel owner;

    JobFolder() throws IOException {
        // The file gets its name only once it is locked, so a new folder is never taken for an abandoned one.
        Path unnamed = path.resolve(LOCK + ".new");
        owner = FileChannel.open(unnamed, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        owner.lock();
        Files.move(unnamed, path.resolve(LOCK));
    }

    Path path() {
        return path;
    }

    @Override
    public void close() throws IOException {
        try (owner) {
            delete(path);
        }
    }

    static void deleteAbandoned(Path parent) {
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(parent, PREFIX + "*")) {
            folders.forEach(JobFolder::deleteIfAbandoned);
        } catch (IOException _) {
            // Making a folder there will fail too, and will say why.
        }
    }

    private static void deleteIfAbandoned(Path folder) {
        try (var lock = FileChannel.open(folder.resolve(LOCK), StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            // Another user could turn a path in a folder of theirs into a link while it is being deleted.
            String user = Files.getOwner(folder, LinkOption.NOFOLLOW_LINKS).getName();
            if (user.equals(System.getProperty("user.name")) && lock.tryLock() != null) {
                delete(folder);
            }
        } catch (IOException | UncheckedIOException | OverlappingFileLockException _) {
            // It is new, or not ours, or someone else is deleting it.
        }
    }

    private static void delete(Path folder) throws IOException {
        try (var files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(file);
            }
        }
    }
}
