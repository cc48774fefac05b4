package dev.driftwood.replication.replica;

import com.google.protobuf.ByteString;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.replication.state.StateCheckpoint;
import dev.driftwood.replication.wire.SnapshotFile;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * The files of a leader's state, whole or in part, named by their hashes. They outlast a transfer and a restart.
 *
 * <p>Why this is safe: a file joins the incoming state only once it has been read back, has its hash, and is synced. So it
 * does not matter who sent which part of it, or what a power cut has left.
 */
record ReceivedFiles(ReplicaFolder folder, boolean isDiskSlow) {
    /** A file goes to the disk in such steps, so that no log's sync finds the whole of it there. A slow disk syncs every page. */
    private static final long UNSYNCED_BYTES = 2 << 20;

    /** Appends the bytes, and returns how many of the file's are here. A whole file is given its name in the incoming state. */
    long add(SnapshotFile file, ByteString bytes) throws IOException, Refused {
        if (!file.getName().matches("\\w[\\w.-]*") || file.getSha256().isEmpty()) {
            throw new Refused("that is no file of a state");
        }
        Path path = Files.createDirectories(folder.received())
                .resolve(HexFormat.of().formatHex(file.getSha256().toByteArray()));
        if (Files.notExists(path) && !linkOwnCopy(file, path)) {
            Files.createFile(path);
        }
        long before = Files.size(path);
        if (before < file.getSize()) {
            try (var out = new FileOutputStream(path.toFile(), true)) {
                bytes.writeTo(out);
            }
        }
        long held = Files.size(path);
        if (isDiskSlow || held >= file.getSize() || held / UNSYNCED_BYTES > before / UNSYNCED_BYTES) {
            sync(path);
        }
        if (held >= file.getSize()) {
            if (!keepIfItIs(file, path)) {
                throw new Refused(file.getName() + " does not have its hash, and must be sent again");
            }
            Files.createLink(folder.incoming().resolve(file.getName()), path);
        }
        return held;
    }

    /** A file of rows keeps its name when it is sent, so a state that came from the same leader may still have it. */
    private boolean linkOwnCopy(SnapshotFile file, Path path) throws IOException {
        Path own = folder.state().resolve(file.getName());
        if (!file.getName().matches(".*\\.(sst|blob)") || own.toFile().length() != file.getSize()) {
            return false;
        }
        try {
            return keepIfItIs(file, Files.createLink(path, own));
        } catch (IOException _) {
            // A compaction has just replaced it, or it cannot be read.
            return false;
        }
    }

    private static boolean keepIfItIs(SnapshotFile file, Path path) throws IOException {
        boolean matches = false;
        try {
            matches = StateCheckpoint.sha256Of(path).equals(file.getSha256());
            return matches;
        } finally {
            if (!matches) {
                Files.delete(path);
            }
        }
    }

    /** After a failed sync Linux calls the pages clean, so a second one would succeed without having written them. */
    private static void sync(Path path) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "r")) {
            file.getFD().sync();
        } catch (IOException e) {
            Files.delete(path);
            throw e;
        }
    }
}
