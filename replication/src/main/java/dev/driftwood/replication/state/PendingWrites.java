package dev.driftwood.replication.state;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractWriteBatch;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteBatchWithIndex;
import org.rocksdb.WriteOptions;

/**
 * The database as one entry has changed it so far. Its commands keep coming back to the same few rows, such as counters
 * and the head of a popular key. Each row is therefore read from RocksDB once and written to it once, unless a scan has
 * to see it sooner. One thread uses it at a time.
 *
 * <p>It counts the memory that the entry holds. The count follows from the commands and the rows alone, so all replicas find
 * the entry full at the same point.
 */
final class PendingWrites implements AutoCloseable {
    /** An entry passes this only by the step that reaches it. */
    static final long FULL_BYTES = 4 << 20;

    /** What a row costs in these maps, beside its key and its value. */
    private static final int ROW_OVERHEAD_BYTES = 160;

    private final RocksDB db;

    /** Only an entry that scans needs the index. */
    private @Nullable WriteBatchWithIndex indexed;

    /** Every row that was written, or was read before the entry was full. Empty stands for absent. */
    private final Map<ByteString, Optional<ByteString>> known = new HashMap<>();

    private final NavigableMap<byte[], Optional<ByteString>> notInBatch = new TreeMap<>(Arrays::compareUnsigned);

    /** The lengths of the values that it has read, and that are long enough for a blob file. */
    private final Map<ByteString, Integer> blobsRead = new HashMap<>();

    private final List<byte[]> writtenKeys = new ArrayList<>();

    private long heldBytes;
    private long droppedBlobBytes;

    /** The rows that a trial has found readable. Only a trial has it. */
    private @Nullable Set<ByteString> checked;

    PendingWrites(RocksDB db) {
        this.db = db;
    }

    /** For commands that are tried out before they are logged. */
    static PendingWrites onTrial(RocksDB db) {
        var pending = new PendingWrites(db);
        pending.checked = new HashSet<>();
        return pending;
    }

    /** It counts no memory, so that the trial is full where the entry will be. */
    void checkOnTrial(byte[] key) throws RocksDBException {
        if (checked != null && !knows(key) && checked.add(unsafeWrap(key))) {
            var _ = db.get(key);
        }
    }

    boolean isFull() {
        return heldBytes >= FULL_BYTES;
    }

    /** Counts memory that the entry holds elsewhere. */
    void hold(long bytes) {
        heldBytes += bytes;
    }

    void release(long bytes) {
        heldBytes -= bytes;
    }

    Optional<ByteString> get(byte[] key) throws RocksDBException {
        ByteString wrapped = unsafeWrap(key);
        Optional<ByteString> value = known.get(wrapped);
        if (value == null) {
            byte[] stored = db.get(key);
            value = stored == null ? Optional.empty() : Optional.of(unsafeWrap(stored));
            value.ifPresent(found -> noteRead(key, found.size()));
            if (!isFull()) {
                known.put(wrapped, value);
                hold(bytesOf(key, value));
            }
        }
        return value;
    }

    /** Whether {@link #get} would answer without the database. */
    boolean knows(byte[] key) {
        return known.containsKey(unsafeWrap(key));
    }

    void noteRead(byte[] key, int valueBytes) {
        if (valueBytes >= RocksMemoryBudget.LEAST_BLOB_BYTES) {
            blobsRead.put(unsafeWrap(key), valueBytes);
        }
    }

    /** The size of the long values that it has read, and then deleted or replaced. */
    long droppedBlobBytes() {
        return droppedBlobBytes;
    }

    void set(byte[] key, Optional<ByteString> value) {
        droppedBlobBytes += Objects.requireNonNullElse(blobsRead.remove(unsafeWrap(key)), 0);
        known.put(unsafeWrap(key), value);
        Optional<ByteString> replaced = notInBatch.put(key, value);
        hold(bytesOf(key, value) - (replaced == null ? 0 : bytesOf(key, replaced)));
        if (replaced == null) {
            writtenKeys.add(key);
        }
    }

    List<byte[]> writtenKeys() {
        return writtenKeys;
    }

    private static long bytesOf(byte[] key, Optional<ByteString> value) {
        return (long) ROW_OVERHEAD_BYTES
                + key.length
                + value.orElse(ByteString.EMPTY).size();
    }

    /** It sees only those writes that were {@link #reveal revealed} before each of its steps. */
    RocksIterator over(RocksIterator base, ReadOptions bounds) {
        return indexed().newIteratorWithBase(base, bounds);
    }

    private WriteBatchWithIndex indexed() {
        if (indexed == null) {
            indexed = new WriteBatchWithIndex(true);
        }
        return indexed;
    }

    void reveal(byte[] from, byte[] to) {
        if (!notInBatch.isEmpty() && Arrays.compareUnsigned(from, to) < 0) {
            move(notInBatch.subMap(from, to), indexed());
        }
    }

    /** All or nothing. */
    void commit(WriteOptions options) throws RocksDBException {
        if (indexed != null) {
            move(notInBatch, indexed);
            db.write(options, indexed);
            return;
        }
        try (var batch = new WriteBatch()) {
            move(notInBatch, batch);
            db.write(options, batch);
        }
    }

    private static void move(Map<byte[], Optional<ByteString>> rows, AbstractWriteBatch batch) {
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
        if (indexed != null) {
            indexed.close();
        }
    }
}
