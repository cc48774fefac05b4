package dev.driftwood.cluster.consensus.state;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatchWithIndex;
import org.rocksdb.WriteOptions;

/**
 * The database as one entry has changed it so far. Its commands keep coming back to the same few rows, such as counters
 * and the head of a popular key. Each row is therefore read from RocksDB once and written to it once, unless a scan has
 * to see it sooner. For the one thread that applies entries.
 */
final class PendingWrites implements AutoCloseable {
    private final RocksDB db;
    private final WriteBatchWithIndex batch = new WriteBatchWithIndex(true);

    /** Every row that was read or written. Empty stands for absent. */
    private final Map<ByteString, Optional<ByteString>> known = new HashMap<>();

    private final NavigableMap<byte[], Optional<ByteString>> notInBatch = new TreeMap<>(Arrays::compareUnsigned);

    PendingWrites(RocksDB db) {
        this.db = db;
    }

    Optional<ByteString> get(byte[] key) throws RocksDBException {
        ByteString wrapped = unsafeWrap(key);
        Optional<ByteString> value = known.get(wrapped);
        if (value == null) {
            byte[] stored = db.get(key);
            value = stored == null ? Optional.empty() : Optional.of(unsafeWrap(stored));
            known.put(wrapped, value);
        }
        return value;
    }

    void set(byte[] key, Optional<ByteString> value) {
        known.put(unsafeWrap(key), value);
        notInBatch.put(key, value);
    }

    /** It sees only those writes that were {@link #reveal revealed} before each of its steps. */
    RocksIterator over(RocksIterator base, ReadOptions bounds) {
        return batch.newIteratorWithBase(base, bounds);
    }

    void reveal(byte[] from, byte[] to) {
        if (!notInBatch.isEmpty() && Arrays.compareUnsigned(from, to) < 0) {
            moveToBatch(notInBatch.subMap(from, to));
        }
    }

    /** All or nothing. */
    void commit(WriteOptions options) throws RocksDBException {
        moveToBatch(notInBatch);
        db.write(options, batch);
    }

    private void moveToBatch(Map<byte[], Optional<ByteString>> rows) {
        try {
            for (var row : rows.entrySet()) {
                if (row.getValue().isPresent()) {
                    batch.put(row.getKey(), row.getValue().get().toByteArray());
                } else {
                    batch.delete(row.getKey());
                }
            }
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
        rows.clear();
    }

    @Override
    public void close() {
        batch.close();
    }
}
