package dev.driftwood.replication.state;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ParityFile}s of one state, with which it is mended when no other holder can help. One bad byte in a table's index or
 * in the manifest hides every row, and no other replica has the same files.
 *
 * <pre>
 * state/parity/of-000012.sst.xor
 * </pre>
 *
 * <p>Why this is safe: a file of rows never changes, and a manifest only grows, so restoring what was covered takes nothing
 * back. No name is used twice, since opening a state deletes the parity of every file that it does not have.
 */
public record StateParity(Path state) {
    private static final Logger log = LoggerFactory.getLogger(StateParity.class);

    private static final String PREFIX = "of-";
    private static final String SUFFIX = ".xor";
    private static final String CURRENT = "CURRENT";
    private static final int BUFFER_BYTES = 256 << 10;

    static boolean isManifest(String name) {
        return name.startsWith("MANIFEST-");
    }

    /** Does nothing if the file has sound parity. Returns about how many bytes it has read. */
    long coverRows(String name) throws IOException {
        ParityFile parity = of(name);
        if (parity.read().isPresent()) {
            return Files.size(parity.stored().path());
        }
        long length = Files.size(parity.subject());
        try (var in = new BufferedInputStream(Files.newInputStream(parity.subject()), BUFFER_BYTES)) {
            parity.write(in, length);
        }
        return length;
    }

    /** No row can be read without it, so it gets a whole copy. What has rotted since it was last covered is covered as it was then. */
    void coverManifest(String name, long syncedLength) throws IOException {
        Optional<byte[]> restored = restoredManifest(name);
        byte[] contents = restored.isPresent() ? restored.get() : Files.readAllBytes(state.resolve(name));
        if (contents.length < syncedLength) {
            throw new EOFException(name + " has lost its end");
        }
        RunningParity copy = RunningParity.wholeCopyOf(syncedLength);
        copy.add(contents, 0, (int) syncedLength);
        of(name).write(copy);
    }

    void keepOnly(Collection<String> names) throws IOException {
        for (String name : covered()) {
            if (!names.contains(name)) {
                Files.delete(of(name).stored().path());
            }
        }
    }

    /** For a state that shares this one's files of rows, and so their damage. */
    void shareWith(Path other) throws IOException {
        var copy = new StateParity(other);
        for (String name : covered()) {
            try {
                if (!isManifest(name) && Files.exists(other.resolve(name))) {
                    Files.createDirectories(copy.folder());
                    Files.createLink(
                            copy.of(name).stored().path(), of(name).stored().path());
                }
            } catch (NoSuchFileException _) {
                // A compaction has read that file and replaced it.
            }
        }
    }

    /** Reads the whole state, and makes a synced file in that folder for each bad one that it can. Returns those. */
    public List<Path> restoreIn(Path scratch) throws IOException {
        var restored = new ArrayList<>(restoreRowsIn(scratch));
        for (String name : covered().stream().filter(StateParity::isManifest).toList()) {
            Optional<byte[]> manifest = restoredManifest(name);
            // Beside another manifest, this one may be out of date.
            if (manifest.isPresent()
                    && namesIn(state).stream().filter(StateParity::isManifest).allMatch(name::equals)) {
                draftUnlessSame(scratch, name, manifest.get()).ifPresent(restored::add);
                draftUnlessSame(scratch, CURRENT, (name + "\n").getBytes(US_ASCII))
                        .ifPresent(restored::add);
            }
        }
        return restored;
    }

    /** The same for a state that is open, and so is still writing to its manifest. */
    public List<Path> restoreRowsIn(Path scratch) throws IOException {
        Files.createDirectories(scratch);
        var restored = new ArrayList<Path>();
        for (String name : covered()) {
            if (!isManifest(name) && !TableScrub.isSound(state.resolve(name))) {
                Path draft = scratch.resolve(name);
                try (var out = new FileOutputStream(draft.toFile())) {
                    if (of(name).restoreTo(out) && TableScrub.isSound(draft)) {
                        out.getChannel().force(true);
                        restored.add(draft);
                    }
                }
            }
        }
        return restored;
    }

    /** It writes nothing. */
    public static boolean canMend(Path fileOfRows) {
        try {
            return new StateParity(fileOfRows.resolveSibling(""))
                    .of(fileOfRows.getFileName().toString())
                    .canMend();
        } catch (IOException _) {
            return false;
        }
    }

    /** For a state that nobody else uses meanwhile. */
    public void mend() throws IOException {
        Path scratch = state.resolve("restoring");
        try {
            adopt(restoreIn(scratch));
        } finally {
            FileTree.delete(scratch);
        }
    }

    /** Puts restored files in the place of the bad ones. */
    public void adopt(List<Path> restored) throws IOException {
        for (Path draft : restored) {
            Path bad = state.resolve(draft.getFileName());
            Files.move(draft, bad, ATOMIC_MOVE);
            ChecksummedFile.syncFolder(state);
            log.warn("{} was damaged or unreadable, and has been restored from its parity", bad);
        }
    }

    /** With whatever has been added since. */
    private Optional<byte[]> restoredManifest(String name) {
        Path manifest = state.resolve(name);
        var contents = new ByteArrayOutputStream();
        try {
            if (!of(name).restoreTo(contents)) {
                return Optional.empty();
            }
            if (!Files.notExists(manifest) && Files.size(manifest) > contents.size()) {
                try (var in = Files.newInputStream(manifest)) {
                    in.skipNBytes(contents.size());
                    in.transferTo(contents);
                }
            }
            return Optional.of(contents.toByteArray());
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private Optional<Path> draftUnlessSame(Path scratch, String name, byte[] contents) throws IOException {
        if (holds(state.resolve(name), contents)) {
            return Optional.empty();
        }
        ChecksummedFile.replaceWhole(scratch.resolve(name), contents);
        return Optional.of(scratch.resolve(name));
    }

    private static boolean holds(Path file, byte[] contents) {
        try {
            return Arrays.equals(Files.readAllBytes(file), contents);
        } catch (IOException _) {
            return false;
        }
    }

    private List<String> covered() throws IOException {
        return namesIn(folder()).stream()
                .filter(name -> name.startsWith(PREFIX) && name.endsWith(SUFFIX))
                .map(name -> name.substring(PREFIX.length(), name.length() - SUFFIX.length()))
                .toList();
    }

    private static List<String> namesIn(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (var files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    private ParityFile of(String name) {
        return new ParityFile(state.resolve(name), folder().resolve(PREFIX + name + SUFFIX));
    }

    private Path folder() {
        return state.resolve("parity");
    }
}
