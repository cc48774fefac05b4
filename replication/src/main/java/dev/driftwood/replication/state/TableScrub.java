package dev.driftwood.replication.state;

import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica.TableFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.LiveFileMetaData;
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
        Optional<LiveFileMetaData> next = database.tableFiles().stream()
                .filter(file -> numberOf(file) < below)
                .max(Comparator.comparingLong(TableScrub::numberOf));
        if (next.isPresent()) {
            check(next.get(), database);
        }
        return next.map(file -> new TableFile(numberOf(file), file.size()));
    }

    private static void check(LiveFileMetaData file, ReplicaDatabase database) throws NotApplied {
        Path path = Path.of(file.path(), file.fileName());
        try {
            verify(path);
        } catch (RocksDBException failure) {
            if (database.tableFiles().stream().noneMatch(live -> numberOf(live) == numberOf(file))) {
                // A compaction has replaced it meanwhile.
                return;
            }
            throw failureOfCheck(path, failure, database);
        }
    }

    /** Reads one of a database's files against its checksums. Opening the database checks those that hold no rows. */
    static void verify(Path file) throws RocksDBException {
        if (file.toString().endsWith(".sst")) {
            try (var options = new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
                    var reader = new SstFileReader(options)) {
                reader.open(file.toString());
                reader.verifyChecksum();
            }
        }
    }

    static NotApplied failureOfCheck(Path path, RocksDBException failure, ReplicaDatabase database) {
        return DamagedReplicaException.isProvedBy(failure)
                ? database.condemn(DamagedReplicaException.shownBy(failure, path + " fails its check"))
                : new NotApplied("cannot check " + path + ": " + failure.getMessage());
    }

    /** RocksDB names a file "/000012.sst". */
    private static long numberOf(LiveFileMetaData file) {
        return Long.parseLong(file.fileName().replaceAll("[^0-9]", ""));
    }
}
