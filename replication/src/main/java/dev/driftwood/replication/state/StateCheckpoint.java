package dev.driftwood.replication.state;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FileTree;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.wire.SnapshotFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.rocksdb.RocksDBException;

/** One consistent state as a folder of files that never change. It keeps its database from closing. One thread owns it. */
public final class StateCheckpoint implements AutoCloseable {
    private final ReplicaDatabase database;
    private final Path folder;
    private final Lock keptOpen;

    public StateCheckpoint(ReplicaDatabase database, Path folder) {
        this.database = database;
        this.folder = folder;
        keptOpen = database.lockAgainstClosing();
        keptOpen.lock();
    }

    /** Links the files that hold all that has been applied. */
    public List<Path> create(RocksMemoryBudget memory) throws IOException, NotApplied {
        Files.createDirectories(folder.resolveSibling(""));
        database.copyTo(folder);
        try (var _ = memory.openReadOnly(folder);
                var files = Files.list(folder)) {
            return files.filter(file -> !Files.isDirectory(file)).sorted().toList();
        } catch (RocksDBException failure) {
            throw TableScrub.failureOfCheck(folder, failure, database);
        }
    }

    /** Checks the file first, since damage that is already in it would pass under its hash. */
    public SnapshotFile describe(Path file) throws IOException, NotApplied {
        try {
            TableScrub.verify(file);
        } catch (RocksDBException | IOException | DamagedReplicaException failure) {
            throw TableScrub.failureOfCheck(file, failure, database);
        }
        return SnapshotFile.newBuilder()
                .setName(file.getFileName().toString())
                .setSize(Files.size(file))
                .setSha256(sha256Of(file))
                .build();
    }

    public static ByteString sha256Of(Path file) throws IOException {
        try (var bytes = new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
            bytes.transferTo(OutputStream.nullOutputStream());
            return ByteString.copyFrom(bytes.getMessageDigest().digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            FileTree.delete(folder);
        } finally {
            keptOpen.unlock();
        }
    }
}
