package dev.driftwood.cli.author;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.HashMap;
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
        try (var paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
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
        } catch (UncheckedIOException e) {
            throw new CommandException("cannot read all of " + folder + ": " + e.getCause(), e);
        }
    }

    LocalObjects objects() {
        return objects;
    }

    /** Brings all the files that these effects changed up to date, or none. */
    void save(List<Effect> effects) throws IOException {
        saveKeys(effects.stream()
                .filter(Effect.Mutation.class::isInstance)
                .map(effect -> ((Effect.Mutation) effect).key())
                .distinct()
                .toList());
    }

    void saveKeys(List<String> keys) throws IOException {
        try (var files = new FileTransaction()) {
            try {
                requireAFileForEach(keys);
                // A file that goes may be in the way of a new folder.
                for (String key : keys.stream()
                        .sorted(Comparator.comparing(each -> objects.get(each).isPresent()))
                        .toList()) {
                    save(key, files);
                }
            } catch (IOException | InvalidPathException e) {
                throw new CommandException("nothing is saved, because a write cannot be made a file: " + e, e);
            }
            files.commit();
        }
    }

    private void requireAFileForEach(List<String> keys) throws IOException {
        var byFile = new HashMap<Object, String>();
        for (String key : keys) {
            Path file = root.resolve(key).normalize();
            if (!file.startsWith(root) || !key.equals(root.relativize(file) + (marksAFolder(key) ? "/" : ""))) {
                throw new CommandException("the function changed " + key + ", which no file in " + root
                        + " can be named. Nothing is saved");
            }
            String other = marksAFolder(key) ? null : byFile.put(behindLinks(file), key);
            if (other == null && objects.get(key).isPresent() && Files.isRegularFile(file)) {
                // Hard links have different paths.
                other = byFile.put(
                        Files.readAttributes(file, BasicFileAttributes.class).fileKey(), key);
            }
            if (other != null) {
                throw new CommandException("the function changed " + other + " and " + key
                        + ", which a link makes one file. Nothing is saved");
            }
        }
    }

    private void save(String key, FileTransaction files) throws IOException {
        Path file = root.resolve(key);
        Optional<byte[]> bytes = objects.get(key);
        if (bytes.isPresent() && marksAFolder(key)) {
            files.createFolders(file);
        } else if (bytes.isPresent()) {
            files.write(behindLinks(file), bytes.get());
        } else if (!marksAFolder(key)) {
            files.delete(file);
        } else if (isEmptyFolder(file) && !Files.isSymbolicLink(file)) {
            files.deleteEmptyFolder(file);
        }
    }

    private boolean marksAFolder(String key) {
        return key.endsWith("/") && objects.get(key).orElse(new byte[0]).length == 0;
    }

    private static Path behindLinks(Path file) throws IOException {
        return Files.exists(file)
                ? file.toRealPath()
                : behindLinks(file.resolveSibling("")).resolve(file.getFileName());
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
