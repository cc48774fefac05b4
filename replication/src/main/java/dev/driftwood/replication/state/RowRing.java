package dev.driftwood.replication.state;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a node's queries have read last, and the keys that they found absent. It lies off the heap, where rows that
 * come and go cost the collector nothing. New records overwrite the oldest. Thread-safe.
 *
 * <p>A reader takes no lock. The writer moves {@link #next} before it overwrites anything, and a reader trusts what it has read
 * only if {@link #next} still spares that record afterwards.
 *
 * <pre>
 * record: | owner: 8 | key's length: 4 | value's length, or -1 if absent: 4 | key | value |
 * </pre>
 */
final class RowRing {
    private static final int HEADER_BYTES = 16;
    private static final int KEY_LENGTH_AT = 8;
    private static final int VALUE_LENGTH_AT = 12;
    private static final int ABSENT = -1;

    /** A key's position is in one of so many slots, which share a line of the processor's cache. */
    private static final int WAYS = 4;

    private static final int BYTES_FOR_EACH_SLOT = 256;
    private static final int CAPACITY_OVER_LARGEST_RECORD = 16;

    private final ByteBuffer records;

    /** A position counts all bytes that were ever written, so an overwritten record is told by its age. */
    private final AtomicLongArray positions;

    private final Lock writing = new ReentrantLock();
    private volatile long next;

    RowRing(int bytes) {
        int slots = Math.max(WAYS, Integer.highestOneBit(bytes / BYTES_FOR_EACH_SLOT));
        positions = new AtomicLongArray(slots);
        records = ByteBuffer.allocateDirect(bytes - slots * Long.BYTES);
        // Position 0, which an empty slot has, counts as overwritten from the start.
        next = 2L * records.capacity();
    }

    /** Null if it is not known, and empty if it is known to be absent. */
    @SuppressWarnings("NullableOptional")
    @Nullable
    Optional<ByteString> get(long owner, byte[] key) {
        int first = firstSlotOf(owner, key);
        for (int slot = first; slot < first + WAYS; slot++) {
            long position = positions.get(slot);
            int at = offsetOf(position);
            int length = records.getInt(at + VALUE_LENGTH_AT);
            if (isRecordOf(owner, key, position)) {
                if (length == ABSENT) {
                    return Optional.empty();
                }
                byte[] value = new byte[length];
                records.get(at + HEADER_BYTES + key.length, value);
                return isIntact(position) ? Optional.of(unsafeWrap(value)) : null;
            }
        }
        return null;
    }

    /** It may do nothing. No {@link #remove} of the same key may run beside it. */
    void add(long owner, byte[] key, Optional<ByteString> value) {
        int bytes = HEADER_BYTES + key.length + value.map(ByteString::size).orElse(0);
        if (bytes > records.capacity() / CAPACITY_OVER_LARGEST_RECORD || !writing.tryLock()) {
            return;
        }
        try {
            int first = firstSlotOf(owner, key);
            int oldest = first;
            for (int slot = first; slot < first + WAYS; slot++) {
                if (isRecordOf(owner, key, positions.get(slot))) {
                    return;
                }
                oldest = positions.get(slot) < positions.get(oldest) ? slot : oldest;
            }
            int untilEnd = records.capacity() - offsetOf(next);
            long position = next + (bytes > untilEnd ? untilEnd : 0);
            next = position + bytes;
            VarHandle.storeStoreFence();
            ByteBuffer record = records.slice(offsetOf(position), bytes)
                    .putLong(owner)
                    .putInt(key.length)
                    .putInt(value.map(ByteString::size).orElse(ABSENT))
                    .put(key);
            value.ifPresent(present -> present.copyTo(record));
            positions.set(oldest, position);
        } finally {
            writing.unlock();
        }
    }

    void remove(long owner, byte[] key) {
        int first = firstSlotOf(owner, key);
        for (int slot = first; slot < first + WAYS; slot++) {
            long position = positions.get(slot);
            if (isRecordOf(owner, key, position)) {
                positions.compareAndSet(slot, position, 0);
            }
        }
    }

    private boolean isRecordOf(long owner, byte[] key, long position) {
        int at = offsetOf(position);
        return isIntact(position)
                && records.getLong(at) == owner
                && records.getInt(at + KEY_LENGTH_AT) == key.length
                && at + HEADER_BYTES + key.length <= records.capacity()
                && records.slice(at + HEADER_BYTES, key.length).equals(ByteBuffer.wrap(key))
                && isIntact(position);
    }

    /** Whether all that has been read of that record so far is its own. */
    private boolean isIntact(long position) {
        VarHandle.loadLoadFence();
        return next - position <= records.capacity();
    }

    private int offsetOf(long position) {
        return (int) (position % records.capacity());
    }

    private int firstSlotOf(long owner, byte[] key) {
        var hash = new CRC32C();
        hash.update(key);
        return (int) ((hash.getValue() + owner) * WAYS) & (positions.length() - 1);
    }
}
