package dev.driftwood.cli.author;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A folder's files as objects in memory, so that a function keeps its versions while it changes them. An empty folder is the object that marks one, whose name ends with a slash. */
final class ObjectFolder {
    private static final long MAX_BYTES = 1L << 30;

    private final Path root;
    private final LocalObjects objects = new LocalObjects();

    ObjectFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new CommandException(folder + " is not a folder");
        }
        root = folder.toRealPath();
        long bytes = 0;
        try (var paths = Files.walk(root)) {
            for (Path path : paths.skip(1).sorted().toList()) {
                String name = root.relativize(path).toString();
                if (!leadsBackTo(path, name)) {
                    throw new CommandException(
                            "the name of " + path + " is not text in this locale. Rename it to UTF-8");
                }
                if (Files.isRegularFile(path)) {
                    bytes += Files.size(path);
                    if (bytes > MAX_BYTES) {
                        throw new CommandException(folder + " holds over 1 GiB; give the function a folder of its own");
                    }
                    objects.put(
                            name,
                            Folders.readBytes(path),
                            Files.getLastModifiedTime(path).toMillis());
                } else if (Files.isDirectory(path) && !name.contains("/")) {
                    objects.createBucket(name);
                } else if (isEmptyFolder(path)) {
                    objects.put(name + "/", new byte[0]);
                }
            }
        }
    }

    LocalObjects objects() {
        return objects;
    }

    /** Brings the files that these effects changed up to date. */
    void save(List<Effect> effects) throws IOException {
        for (Effect effect : effects) {
            if (effect instanceof Effect.Mutation change) {
                save(change.key());
            }
        }
    }

    private void save(String key) throws IOException {
        Path file = root.resolve(key).normalize();
        Optional<byte[]> bytes = objects.get(key);
        boolean marksAFolder = key.endsWith("/") && bytes.orElse(new byte[0]).length == 0;
        if (!file.startsWith(root) || !key.equals(root.relativize(file) + (marksAFolder ? "/" : ""))) {
            throw new CommandException("the function changed " + key + ", which no file in " + root + " can be named");
        }
        if (bytes.isPresent() && marksAFolder) {
            Files.createDirectories(file);
        } else if (bytes.isPresent()) {
            Files.createDirectories(file.resolveSibling(""));
            Files.write(file, bytes.get());
        } else if (!marksAFolder || isEmptyFolder(file)) {
            Files.deleteIfExists(file);
        }
    }

    /** Java decodes all bytes that are not text to one character, so two files would be one object. Paths compare by their bytes. */
    private boolean leadsBackTo(Path path, String name) {
        try {
            return root.resolve(name).equals(path);
        } catch (InvalidPathException _) {
            return false;
        }
    }

    private static boolean isEmptyFolder(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            return false;
        }
        try (var entries = Files.list(path)) {
            return entries.findAny().isEmpty();
        }
    }
}
