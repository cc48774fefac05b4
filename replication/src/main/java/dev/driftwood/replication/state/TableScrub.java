package dev.driftwood.replication.state;

import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica.TableFile;
import dev.driftwood.replication.state.DatabaseFiles.DataFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Checks a database's files one at a time. Each is opened apart from the database, so that no cached block hides what the
 * file holds, and a slow disk does not keep the database from closing.
 */
public final class TableScrub {
    private TableScrub() {}

    /** See {@link dev.driftwood.replication.Replica#scrubTableFile}. */
    public static Optional<TableFile> checkLatestBelow(long below, ReplicaDatabase database) throws NotApplied {
        Optional<DataFile> next = database.files().list().reversed().stream()
                .filter(file -> file.number() < below)
                .findFirst();
        if (next.isPresent()) {
            check(next.get(), database);
        }
        return next.map(file -> new TableFile(file.number(), file.bytes()));
    }

    /** A file that a compaction has replaced meanwhile may fail in any way. */
    private static void check(DataFile file, ReplicaDatabase database) throws NotApplied {
        try {
            verify(file.path());
        } catch (RocksDBException | IOException | DamagedReplicaException failure) {
            if (database.files().list().contains(file)) {
                throw failureOfCheck(file.path(), failure, database);
            }
        }
    }

    static NotApplied failureOfCheck(Path path, Exception failure, ReplicaDatabase database) {
        return DamagedReplicaException.isProvedBy(failure)
                ? database.condemn(DamagedReplicaException.shownBy(failure, path + " fails its check"))
                : new NotApplied("cannot check " + path + ": " + failure.getMessage());
    }

    /** Reads one of a database's files against its checksums. Opening the database checks those that hold no rows. */
    static void verify(Path file) throws RocksDBException, IOException {
        if (file.toString().endsWith(".sst")) {
            try (var options = new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
                    var reader = new SstFileReader(options)) {
                reader.open(file.toString());
                reader.verifyChecksum();
            }
        } else if (file.toString().endsWith(DatabaseFiles.BLOB_SUFFIX) && !BlobFileCheck.isSound(file)) {
            throw new DamagedReplicaException("a value is missing, or fails its checksum");
        }
    }
}
