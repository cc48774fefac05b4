package dev.driftwood.replication.state;

import dev.driftwood.base.Libc;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica.TableFile;
import dev.driftwood.replication.state.DatabaseFiles.DataFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Checks a database's files one at a time. Each is opened apart from the database, so that no cached block or page hides what the
 * disk holds, and a slow disk does not keep the database from closing.
 */
public final class TableScrub {
    private static final long CACHE_BYTES = 1 << 20;

    private TableScrub() {}

    /** See {@link dev.driftwood.replication.Replica#scrubTableFile}. */
    public static Optional<TableFile> checkLatestBelow(long below, ReplicaDatabase database) throws NotApplied {
        if (database.isDamaged()) {
            throw new NotApplied("this state is known to be damaged");
        }
        Optional<DataFile> next = database.files().list().reversed().stream()
                .filter(file -> file.number() < below)
                .findFirst();
        if (next.isPresent()) {
            check(next.get(), database);
            database.parity().revisit(next.get().path().getFileName().toString());
        }
        return next.map(file -> new TableFile(file.number(), file.bytes()));
    }

    /**
     * Checks every file of rows, as the disk has it.
     *
     * @throws NotApplied unless all are sound
     */
    public static void verifyAll(ReplicaDatabase database) throws NotApplied {
        for (DataFile file : database.files().list()) {
            check(file, database);
        }
    }

    /** The files that {@link #verify} should be given. */
    public static List<Path> filesOf(ReplicaDatabase database) throws NotApplied {
        return database.files().list().stream().map(DataFile::path).toList();
    }

    /** {@link #verifyAll} as an answer. A database that was condemned passes if the error has. */
    public static boolean passes(ReplicaDatabase database) {
        try {
            verifyAll(database);
            return true;
        } catch (NotApplied _) {
            return false;
        }
    }

    /** A file that a compaction has replaced meanwhile may fail in any way. */
    private static void check(DataFile file, ReplicaDatabase database) throws NotApplied {
        try {
            if (Files.exists(file.path())) {
                Libc.dropCleanPages(file.path());
            }
            verify(file.path());
        } catch (RocksDBException | IOException | DamagedReplicaException failure) {
            if (database.files().list().contains(file)) {
                throw failureOfCheck(file.path(), failure, database);
            }
        }
    }

    static NotApplied failureOfCheck(Path path, Exception failure, ReplicaDatabase database) {
        return DamagedReplicaException.isProvedBy(failure)
                ? database.failedRead(DamagedReplicaException.shownBy(failure, path + " fails its check"))
                : new NotApplied("cannot check " + path + ": " + failure.getMessage());
    }

    static boolean isSound(Path file) {
        try {
            verify(file);
            return true;
        } catch (RocksDBException | IOException | DamagedReplicaException _) {
            return false;
        }
    }

    /** Reads one of a database's files against its checksums. Opening the database checks those that hold no rows. */
    public static void verify(Path file) throws RocksDBException, IOException {
        if (file.toString().endsWith(".sst")) {
            // The partitions of a filter are checked only as they are loaded into a cache.
            try (var filter = new BloomFilter();
                    var cache = new LRUCache(CACHE_BYTES);
                    var options = new Options()
                            .setTableFormatConfig(new BlockBasedTableConfig()
                                    .setBlockCache(cache)
                                    .setFilterPolicy(filter)
                                    .setCacheIndexAndFilterBlocks(true));
                    var reader = new SstFileReader(options)) {
                reader.open(file.toString());
                reader.verifyChecksum();
            }
        } else if (file.toString().endsWith(DatabaseFiles.BLOB_SUFFIX) && !BlobFileCheck.isSound(file)) {
            throw new DamagedReplicaException("a value is missing, or fails its checksum");
        }
    }
}
