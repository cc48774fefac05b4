package dev.driftwood.cli.author;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;

/** Changes of files that are undone when it is closed, unless they were committed. Until then, old files are kept under other names. */
final class FileTransaction implements AutoCloseable {
    private interface Step {
        void run() throws IOException;
    }

    private final Deque<Step> undoing = new ArrayDeque<>();
    private final List<Path> oldFiles = new ArrayList<>();

    void createFolders(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            createFolders(folder.resolveSibling(""));
            Files.createDirectory(folder);
            undoing.push(() -> Files.delete(folder));
        }
    }

    /** A file that exists is written in place, and so keeps its owner, rights and hard links. It must be no symbolic link. */
    void write(Path file, byte[] bytes) throws IOException {
        createFolders(file.resolveSibling(""));
        boolean replaces = Files.exists(file, NOFOLLOW_LINKS);
        if (replaces && !(Files.isRegularFile(file) && Files.isWritable(file))) {
            throw new IOException(file + " is not a file that may be written");
        }
        if (replaces) {
            keepACopy(file);
        } else {
            Files.createFile(file);
            undoing.push(() -> Files.delete(file));
        }
        Files.write(file, bytes);
    }

    private void keepACopy(Path file) throws IOException {
        Path old = Files.copy(file, nameForOld(file), StandardCopyOption.COPY_ATTRIBUTES);
        oldFiles.add(old);
        undoing.push(() -> {
            Files.write(file, Files.readAllBytes(old));
            // Only its owner may do this.
            var _ = file.toFile().setLastModified(Files.getLastModifiedTime(old).toMillis());
            Files.delete(old);
        });
    }

    private static Path nameForOld(Path file) {
        return file.resolveSibling(".driftwood-old-" + UUID.randomUUID());
    }

    void delete(Path file) throws IOException {
        if (Files.isRegularFile(file)) {
            Path old = Files.move(file, nameForOld(file));
            oldFiles.add(old);
            undoing.push(() -> Files.move(old, file));
        }
    }

    void deleteEmptyFolder(Path folder) throws IOException {
        Files.delete(folder);
        undoing.push(() -> Files.createDirectory(folder));
    }

    void commit() throws IOException {
        undoing.clear();
        for (Path old : oldFiles) {
            Files.delete(old);
        }
    }

    @Override
    public void close() throws IOException {
        while (!undoing.isEmpty()) {
            undoing.pop().run();
        }
    }
}
