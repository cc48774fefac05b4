package dev.driftwood.replication.state;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Row;
import dev.driftwood.replication.wire.Rows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A state that may be damaged, as files and as raw rows. Each method throws {@link DamagedReplicaException} if it cannot be opened. */
public record StateFolder(GroupId group, Path path, RocksMemoryBudget memory) {
    private static final int PAGE_BYTES = 512 << 10;
    private static final String TABLES = "[0-9]+\\.sst";
    static final String FILES_OF_ROWS = "[0-9]+\\.(sst|blob)";

    /**
     * The entry that it stands at. This changes no file, whereas opening it for writing deletes every file that the manifest
     * does not name, even if the manifest has lost its end.
     */
    public Applied applied() throws IOException {
        if (Files.notExists(path.resolve("CURRENT"))) {
            if (Files.notExists(path) || filesNamed(FILES_OF_ROWS).isEmpty()) {
                return ReplicaDatabase.NOTHING_APPLIED;
            }
            throw new DamagedReplicaException(path + " has lost its file CURRENT");
        }
        try (var db = memory.openReadOnly(path)) {
            return ReplicaDatabase.appliedIn(db, group);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    /**
     * The same, though some of its tables may be lost. If it also has a table that the manifest does not name, it is rather the
     * manifest that has lost the record of a compaction.
     */
    public Applied appliedDespiteDamage() throws IOException {
        List<Path> named = Files.exists(path.resolve("CURRENT")) ? filesOfRows() : List.of();
        if (named.isEmpty() || (named.stream().anyMatch(Files::notExists) && !named.containsAll(filesNamed(TABLES)))) {
            return applied();
        }
        try (var db = memory.openReadOnlyDespiteDamage(path)) {
            return ReplicaDatabase.appliedIn(db, group);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    /** Those that its manifest names. This changes no file either. */
    public List<Path> filesOfRows() {
        try (var db = memory.openReadOnlyDespiteDamage(path)) {
            return ParityWriter.namesOf(db.getLiveFiles(false)).stream()
                    .filter(name -> name.matches(FILES_OF_ROWS))
                    .map(path::resolve)
                    .toList();
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    /** Shares what was last flushed with a new folder. If the state is in use, the copy may lack a file, and then does not open. */
    public void copyTo(Path copy) throws IOException {
        Files.createDirectories(copy);
        for (Path file : filesNamed("CURRENT|MANIFEST-.*")) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        for (Path file : filesNamed(FILES_OF_ROWS)) {
            Files.createLink(copy.resolve(file.getFileName()), file);
        }
    }

    /** Takes a {@linkplain #copyTo copy} back to before its oldest bad file was written, or else to nothing. Returns where it then stands. */
    public Applied rollBackPastDamage() throws IOException {
        List<Path> files = filesNamed(FILES_OF_ROWS).stream()
                .sorted(Comparator.comparingLong(
                        file -> Long.parseLong(file.getFileName().toString().replaceAll("\\D", ""))))
                .toList();
        int kept = (int) files.stream().takeWhile(TableScrub::isSound).count();
        // A flush writes its table before the blob files that this points to.
        while (kept > 0 && kept < files.size() && files.get(kept).toString().endsWith(DatabaseFiles.BLOB_SUFFIX)) {
            kept--;
        }
        for (Path file : files.subList(kept, files.size())) {
            Files.delete(file);
        }
        try {
            memory.recoverWithoutMissingFiles(path);
        } catch (RocksDBException e) {
            throw new DamagedReplicaException("cannot take " + path + " back: " + e);
        }
        return applied();
    }

    /** One page. It ends before the first row that cannot be read, or that damage may hide. */
    public Rows rowsFrom(ByteString firstKey) {
        Rows.Builder page = Rows.newBuilder();
        try (var db = memory.openReadOnlyDespiteDamage(path);
                var reading = new ReadOptions().setFillCache(false);
                var rows = db.newIterator(reading)) {
            int bytes = 0;
            for (rows.seek(firstKey.toByteArray()); rows.isValid() && bytes < PAGE_BYTES; rows.next()) {
                Row row = Row.newBuilder()
                        .setKey(unsafeWrap(rows.key()))
                        .setValue(unsafeWrap(rows.value()))
                        .build();
                page.addRows(row);
                bytes += row.getSerializedSize();
            }
            rows.status();
            return page.setIsLast(!rows.isValid()).build();
        } catch (RocksDBException _) {
            return page.build();
        }
    }

    /** Makes a new state here. */
    public Writer writer() {
        try {
            return new Writer(this, memory.open(path));
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    private List<Path> filesNamed(String pattern) throws IOException {
        try (var files = Files.list(path)) {
            return files.filter(file -> file.getFileName().toString().matches(pattern))
                    .toList();
        }
    }

    private DamagedReplicaException failure(RocksDBException cause) {
        return DamagedReplicaException.shownBy(cause, "cannot use " + path);
    }

    /** One thread owns it. */
    public static final class Writer implements AutoCloseable {
        private final StateFolder folder;
        private final RocksDB db;

        private Writer(StateFolder folder, RocksDB db) {
            this.folder = folder;
            this.db = db;
        }

        /** The last page syncs the state. */
        public void add(Rows page) {
            try (var waiting = new FlushOptions().setWaitForFlush(true)) {
                for (Row row : page.getRowsList()) {
                    db.put(
                            folder.memory.unlogged(),
                            row.getKey().toByteArray(),
                            row.getValue().toByteArray());
                }
                if (page.getIsLast()) {
                    db.flush(waiting);
                }
            } catch (RocksDBException e) {
                throw folder.failure(e);
            }
        }

        @Override
        public void close() {
            db.close();
        }
    }
}
