package dev.driftwood.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;

/** Contents that do not compress, and so can be found in any file that has them. */
final class TracedBytes {
    private final Map<String, String> traces = new TreeMap<>();

    record Find(String what, Path file) {}

    static byte[] noise(String seed, int size) {
        byte[] bytes = new byte[size];
        new Random(seed.hashCode()).nextBytes(bytes);
        return bytes;
    }

    byte[] make(String what, int size) {
        return trace(what, noise(what, size));
    }

    byte[] trace(String what, byte[] bytes) {
        traces.put(what, new String(bytes, bytes.length * 2 / 3, 24, ISO_8859_1));
        return bytes;
    }

    List<String> all() {
        return List.copyOf(traces.keySet());
    }

    List<String> namesIn(Path folder) {
        return findIn(folder).stream().map(Find::what).distinct().sorted().toList();
    }

    /** The node may be running. */
    List<Find> findIn(Path path) {
        var found = new ArrayList<Find>();
        for (File child : Objects.requireNonNullElse(path.toFile().listFiles(), new File[0])) {
            found.addAll(findIn(child.toPath()));
        }
        try {
            String contents = Files.isRegularFile(path) ? Files.readString(path, ISO_8859_1) : "";
            traces.keySet().stream()
                    .filter(what -> contents.contains(traces.get(what)))
                    .forEach(what -> found.add(new Find(what, path)));
        } catch (NoSuchFileException _) {
            // It has just been deleted.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return found;
    }
}
