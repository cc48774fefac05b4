package dev.driftwood.replication.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A sorted map on this node's disk, which belongs to no group. A change survives a kill of the process, but is never synced, so a
 * power cut may take the last ones. Thread-safe, except that it must not be used once it is being closed.
 */
public final class LocalTable implements AutoCloseable {
    private final RocksMemoryBudget memory;
    private final RocksDB db;

    public record Row(ByteString key, ByteString value) {}

    public LocalTable(Path folder, long memoryBytes) throws IOException {
        // The clock paces only the rewrites of replicas.
        memory = new RocksMemoryBudget(memoryBytes, () -> 0);
        try {
            db = memory.open(folder);
        } catch (RocksDBException e) {
            memory.close();
            throw new IOException(e);
        }
    }

    public Optional<ByteString> get(ByteString key) throws IOException {
        try {
            return Optional.ofNullable(db.get(key.toByteArray())).map(ByteString::copyFrom);
        } catch (RocksDBException e) {
            throw new IOException(e);
        }
    }

    /** Removes some keys and then puts some rows, all or none. */
    public void change(List<ByteString> removed, List<Row> put) throws IOException {
        try (var batch = new WriteBatch();
                var unsynced = new WriteOptions()) {
            for (ByteString key : removed) {
                batch.delete(key.toByteArray());
            }
            for (Row row : put) {
                batch.put(row.key().toByteArray(), row.value().toByteArray());
            }
            db.write(unsynced, batch);
        } catch (RocksDBException e) {
            throw new IOException(e);
        }
    }

    /** The first rows that have the prefix, from the key {@code from} on. */
    public List<Row> scan(ByteString prefix, ByteString from, int limit) throws IOException {
        List<Row> rows = new ArrayList<>();
        try (RocksIterator cursor = db.newIterator()) {
            for (cursor.seek(from.toByteArray()); cursor.isValid() && rows.size() < limit; cursor.next()) {
                ByteString key = ByteString.copyFrom(cursor.key());
                if (!key.startsWith(prefix)) {
                    break;
                }
                rows.add(new Row(key, ByteString.copyFrom(cursor.value())));
            }
            cursor.status();
        } catch (RocksDBException e) {
            throw new IOException(e);
        }
        return rows;
    }

    public long memoryBytes() {
        return memory.usedBytes();
    }

    @Override
    public void close() {
        db.close();
        memory.close();
    }
}
