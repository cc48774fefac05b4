package dev.driftwood.replication.state;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.TableView;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One database's part of the {@link RowRing}, from which a query is answered without RocksDB, and so without waiting for a
 * disk. Thread-safe.
 *
 * <p>Why a query sees one state, and the latest. Every cached row is of the state that {@link #current} names. A commit first
 * names none, then removes the keys that it writes, and then names its own. A row is added only while the state that it was
 * read from is named, and a query gives up as soon as the state that it began in is not.
 */
final class RowCache {
    private static final AtomicLong LAST_OWNER = new AtomicLong();

    private final RowRing ring;

    /** A database that is opened again may hold anything, and so knows nothing of its earlier rows. */
    private final long owner = LAST_OWNER.incrementAndGet();

    private final Lock changing = new ReentrantLock();
    private volatile @Nullable ApplyContext current;

    RowCache(RowRing ring) {
        this.ring = ring;
    }

    /** Call it before the database changes or closes. Nothing is answered until {@link #standAt}. */
    void invalidate(List<byte[]> writtenKeys) {
        changing.lock();
        try {
            current = null;
            writtenKeys.forEach(key -> ring.remove(owner, key));
        } finally {
            changing.unlock();
        }
    }

    void standAt(ApplyContext state) {
        current = state;
    }

    /** The same table, which keeps the rows that are got from it. */
    TableView filling(TableView table, int machine, ApplyContext state) {
        return new TableView() {
            private boolean hasScanned;

            @Override
            public Optional<ByteString> get(ByteString key) {
                Optional<ByteString> value = table.get(key);
                if (!hasScanned) {
                    add(RocksTable.storedKey(machine, key), value, state);
                }
                return value;
            }

            @Override
            public Optional<Entry> find(ByteString key) {
                Optional<Entry> row = table.find(key);
                if (!hasScanned && row.filter(Entry::hasLostValue).isEmpty()) {
                    add(RocksTable.storedKey(machine, key), row.map(Entry::value), state);
                }
                return row;
            }

            @Override
            public Optional<Entry> floor(ByteString key) {
                hasScanned = true;
                return table.floor(key);
            }

            @Override
            public Iterable<Entry> scan(ByteString from, ByteString to) {
                hasScanned = true;
                return table.scan(from, to);
            }
        };
    }

    /** Empty if the reader needs a scan or a row that is not cached. It is then broken off, so it must have done nothing else yet. */
    <T> Optional<T> read(int machine, BiFunction<TableView, ApplyContext, T> reader) {
        ApplyContext state = current;
        try {
            return state == null ? Optional.empty() : Optional.of(reader.apply(new CachedTable(machine, state), state));
        } catch (Miss _) {
            return Optional.empty();
        }
    }

    private void add(byte[] key, Optional<ByteString> value, ApplyContext state) {
        if (!changing.tryLock()) {
            return;
        }
        try {
            if (isCurrent(state)) {
                ring.add(owner, key, value);
            }
        } finally {
            changing.unlock();
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each commit makes its own.
    private boolean isCurrent(ApplyContext state) {
        return state == current;
    }

    private final class CachedTable implements TableView {
        private final int machine;
        private final ApplyContext state;

        CachedTable(int machine, ApplyContext state) {
            this.machine = machine;
            this.state = state;
        }

        @Override
        public Optional<ByteString> get(ByteString key) {
            Optional<ByteString> value = ring.get(owner, RocksTable.storedKey(machine, key));
            if (value == null || !isCurrent(state)) {
                throw new Miss();
            }
            return value;
        }

        @Override
        public Optional<Entry> floor(ByteString key) {
            throw new Miss();
        }

        @Override
        public Iterable<Entry> scan(ByteString from, ByteString to) {
            throw new Miss();
        }
    }

    private static final class Miss extends RuntimeException {
        Miss() {
            super(null, null, false, false);
        }
    }
}
