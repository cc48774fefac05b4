package dev.driftwood.replication.state;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.wire.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * One machine's keys for the length of one call: a snapshot for a query, or the database under an entry's pending
 * writes for a command. Closing it frees the scans that the machine abandoned.
 */
final class RocksTable implements Table, AutoCloseable {
    /** About what RocksDB allocates for an iterator. */
    private static final int CURSOR_BYTES = 4 << 10;

    private final RocksDB db;
    private final ReadOptions reading;
    private final @Nullable PendingWrites pending;
    private final int machine;
    private final FormatVersion commandFormat;
    private final List<Cursor> cursors = new ArrayList<>();
    private final List<RocksTable> others = new ArrayList<>();
    private boolean closed;

    RocksTable(RocksDB db, ReadOptions reading, @Nullable PendingWrites pending, int machine) {
        this(db, reading, pending, machine, FormatVersion.current());
    }

    RocksTable(RocksDB db, ReadOptions reading, @Nullable PendingWrites pending, Command command) {
        this(db, reading, pending, command.getMachine(), formatOf(command));
    }

    private RocksTable(
            RocksDB db,
            ReadOptions reading,
            @Nullable PendingWrites pending,
            int machine,
            FormatVersion commandFormat) {
        this.commandFormat = commandFormat;
        this.db = db;
        this.reading = reading;
        this.pending = pending;
        this.machine = machine;
    }

    private static FormatVersion formatOf(Command command) {
        return switch (command.getFormat()) {
            case 0 -> FormatVersion.V37;
            case 1 -> FormatVersion.V40;
            default -> FormatVersion.valueOf("V" + command.getFormat());
        };
    }

    @Override
    public Optional<ByteString> get(ByteString key) {
        try {
            if (pending != null) {
                return pending.get(stored(key));
            }
            byte[] value = db.get(reading, stored(key));
            return value == null ? Optional.empty() : Optional.of(unsafeWrap(value));
        } catch (RocksDBException e) {
            throw DamagedReplicaException.shownBy(e, "cannot read a key");
        }
    }

    @Override
    public Optional<Entry> find(ByteString key) {
        try {
            return Table.super.find(key);
        } catch (DamagedReplicaException damage) {
            if (!LostValueSearch.isAboutAValue(damage)) {
                throw damage;
            }
            return Optional.of(new Entry(key, ByteString.EMPTY, Optional.of(damage)));
        }
    }

    @Override
    public void relyOn(ByteString key) {
        try {
            Objects.requireNonNull(pending, "a query has no trial").checkOnTrial(stored(key));
        } catch (RocksDBException e) {
            throw DamagedReplicaException.shownBy(e, "cannot read a key");
        }
    }

    @Override
    public Optional<Entry> floor(ByteString key) {
        try (var cursor = new Cursor(stored(ByteString.EMPTY), endOfMachine())) {
            cursor.iterator.seekForPrev(stored(key));
            return Optional.ofNullable(cursor.current());
        }
    }

    @Override
    public Iterable<Entry> scan(ByteString from, ByteString to) {
        return () -> {
            var cursor = new Cursor(stored(from), to.isEmpty() ? endOfMachine() : stored(to));
            cursors.add(cursor);
            if (pending != null) {
                pending.hold(CURSOR_BYTES);
            }
            return new Scan(cursor);
        };
    }

    @Override
    public void put(ByteString key, ByteString value) {
        Objects.requireNonNull(pending, "a query cannot write").set(stored(key), Optional.of(value));
    }

    @Override
    public void delete(ByteString key) {
        Objects.requireNonNull(pending, "a query cannot write").set(stored(key), Optional.empty());
    }

    @Override
    public boolean isEntryFull() {
        return pending != null && pending.isFull();
    }

    @Override
    public FormatVersion commandFormat() {
        return commandFormat;
    }

    @Override
    public Table of(MachineId other) {
        checkOpen();
        others.add(new RocksTable(db, reading, pending, other.value(), commandFormat));
        return others.getLast();
    }

    @Override
    public void close() {
        closed = true;
        others.forEach(RocksTable::close);
        cursors.forEach(Cursor::close);
        if (pending != null) {
            pending.release((long) CURSOR_BYTES * cursors.size());
        }
    }

    private @Nullable Entry firstDespiteLostValues(byte[] from, byte[] to) {
        for (byte[] place = from; ; ) {
            try {
                return firstBetween(place, to);
            } catch (DamagedReplicaException damage) {
                if (!LostValueSearch.isAboutAValue(damage)) {
                    throw damage;
                }
                byte[] lost =
                        new LostValueSearch(db, reading).findFirst(place, to).orElseThrow(() -> damage);
                Entry earlier = firstBetween(place, lost);
                if (earlier != null) {
                    return earlier;
                }
                ByteString key = unsafeWrap(lost, 1, lost.length - 1);
                if (pending == null || !pending.knows(lost)) {
                    return new Entry(key, ByteString.EMPTY, Optional.of(damage));
                }
                Optional<ByteString> written = get(key);
                if (written.isPresent()) {
                    return new Entry(key, written.get());
                }
                place = LostValueSearch.successorOf(lost);
            }
        }
    }

    private @Nullable Entry firstBetween(byte[] from, byte[] to) {
        try (var cursor = new Cursor(from, to)) {
            cursor.iterator.seek(from);
            return cursor.current();
        }
    }

    private byte[] stored(ByteString key) {
        checkOpen();
        return storedKey(machine, key);
    }

    static byte[] storedKey(int machine, ByteString key) {
        byte[] stored = new byte[1 + key.size()];
        stored[0] = (byte) machine;
        key.copyTo(stored, 1);
        return stored;
    }

    private byte[] endOfMachine() {
        return new byte[] {(byte) (machine + 1)};
    }

    /** Native memory has been freed by then, so carrying on would crash the process. */
    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("A table was used after the call that it belongs to");
        }
    }

    /** A bounded iterator. Without the bounds, each seek would walk over all the deleted keys beyond its range. */
    private final class Cursor implements AutoCloseable {
        private final byte[] from;
        private final byte[] to;
        private final Slice lower;
        private final Slice upper;
        private final ReadOptions bounded;
        private final RocksIterator iterator;

        Cursor(byte[] from, byte[] to) {
            this.from = from;
            this.to = to;
            lower = new Slice(from);
            upper = new Slice(to);
            bounded = new ReadOptions(reading).setIterateLowerBound(lower).setIterateUpperBound(upper);
            RocksIterator base = db.newIterator(bounded);
            iterator = pending == null ? base : pending.over(base, bounded);
            revealWrites();
        }

        void revealWrites() {
            if (pending != null) {
                pending.reveal(from, to);
            }
        }

        @Nullable
        Entry current() {
            if (!iterator.isValid()) {
                try {
                    iterator.status();
                } catch (RocksDBException e) {
                    throw DamagedReplicaException.shownBy(e, "cannot scan");
                }
                return null;
            }
            byte[] key = iterator.key();
            boolean inside = Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0;
            if (!inside) {
                return null;
            }
            byte[] value = iterator.value();
            if (pending != null) {
                pending.noteRead(key, value.length);
            }
            return new Entry(unsafeWrap(key, 1, key.length - 1), unsafeWrap(value));
        }

        @Override
        public void close() {
            iterator.close();
            bounded.close();
            lower.close();
            upper.close();
        }
    }

    /** Stays one entry ahead, so that the machine may change the entry that it was just given. */
    private final class Scan implements Iterator<Entry> {
        private final Cursor cursor;
        private @Nullable Entry next;
        private boolean hasCursorFailed;

        Scan(Cursor cursor) {
            this.cursor = cursor;
            cursor.iterator.seek(cursor.from);
            next = currentOrFirstFrom(() -> cursor.from);
        }

        @Override
        public boolean hasNext() {
            return next != null;
        }

        @Override
        public Entry next() {
            Entry entry = next;
            if (entry == null) {
                throw new NoSuchElementException();
            }
            checkOpen();
            cursor.revealWrites();
            if (!hasCursorFailed) {
                cursor.iterator.next();
            }
            next = currentOrFirstFrom(() -> LostValueSearch.successorOf(stored(entry.key())));
            return entry;
        }

        private @Nullable Entry currentOrFirstFrom(Supplier<byte[]> place) {
            try {
                if (!hasCursorFailed) {
                    return cursor.current();
                }
            } catch (DamagedReplicaException _) {
                hasCursorFailed = true;
            }
            return firstDespiteLostValues(place.get(), cursor.to);
        }
    }
}
