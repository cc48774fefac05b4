package dev.driftwood.base;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Whole folders. */
public final class FileTree {
    private FileTree() {}

    /** None if there is no such folder. */
    public static List<String> namesIn(Path folder) {
        return List.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]));
    }

    /** Gives every file in the folder, if it exists, a second name under {@code to}. */
    public static void link(Path root, Path to) throws IOException {
        if (!Files.exists(root)) {
            return;
        }
        try (var tree = Files.walk(root)) {
            for (Path file : tree.filter(Files::isRegularFile).toList()) {
                Path link = to.resolve(root.relativize(file));
                Files.createDirectories(link.resolveSibling(""));
                Files.createLink(link, file);
            }
        }
    }

    /** The first of {@code NAME}, {@code NAME-2}, {@code NAME-3} and so on that does not exist in the folder. */
    public static Path unusedName(Path folder, String name) {
        Path path = folder.resolve(name);
        for (int number = 2; Files.exists(path); number++) {
            path = folder.resolve(name + "-" + number);
        }
        return path;
    }

    /** Deletes the folder and all that is in it, if it exists. */
    public static void delete(Path root) throws IOException {
        if (!Files.exists(root)) {
            return;
        }
        try (var tree = Files.walk(root)) {
            for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
