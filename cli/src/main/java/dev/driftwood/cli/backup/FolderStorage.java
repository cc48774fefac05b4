package dev.driftwood.cli.backup;

import dev.driftwood.base.ChecksummedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalLong;

record FolderStorage(Path root) implements Storage {
    /** As every temporary file, it is for its owner's eyes only. */
    @Override
    public Path newDraft() throws IOException {
        return Files.createTempFile(createFolder(root.resolve(Backups.DRAFTS)), "", "");
    }

    @Override
    public void publish(Path draft, String name) throws IOException {
        try (var file = FileChannel.open(draft)) {
            file.force(true);
        }
        Path folder = createFolder(root.resolve(name).resolveSibling(""));
        Files.move(draft, root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        ChecksummedFile.syncFolder(folder);
    }

    private static Path createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = createFolder(folder.resolveSibling(""));
            Files.createDirectories(folder);
            ChecksummedFile.syncFolder(parent);
        }
        return folder;
    }

    @Override
    public InputStream open(String name) throws IOException {
        return Files.newInputStream(root.resolve(name));
    }

    @Override
    public OptionalLong size(String name) throws IOException {
        return Files.exists(root.resolve(name))
                ? OptionalLong.of(Files.size(root.resolve(name)))
                : OptionalLong.empty();
    }

    @Override
    public List<String> list(String folder) throws IOException {
        try (var files = Files.list(root.resolve(folder))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(root.resolve(name));
    }
}
