package dev.driftwood.replication.state;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Bounds what a node's databases hold in write buffers while flushes lag. RocksDB only begins flushes at its own limit. Asked to
 * stall there, it would wait for idle databases, which nothing flushes. Thread-safe.
 *
 * <p>Why nobody waits for ever: a writer that has no room waits only for its own buffers to be flushed, and one that holds next to
 * nothing does not wait at all.
 */
final class WriteBufferBudget {
    /** The budget over what all databases together may hold without asking. */
    private static final int BUDGET_OVER_FLOORS = 4;

    private static final Duration LONG_WAIT = Duration.ofMillis(500);
    private static final Duration LONG_WAIT_REMEMBERED = Duration.ofSeconds(10);

    private final long bytes;
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();

    /** It is too high by what has been flushed since each database was last measured. */
    private final AtomicLong heldBytes = new AtomicLong();

    private final LongSupplier nanoTime;
    private volatile long isHoldingUpUntilNanos;

    WriteBufferBudget(long bytes, LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        isHoldingUpUntilNanos = nanoTime.getAsLong();
        this.bytes = bytes;
    }

    /** For a database that has just been opened. */
    Account open(DatabaseHandle handle, RocksDB db) throws RocksDBException {
        var account = new Account(handle, db);
        accounts.add(account);
        return account;
    }

    boolean hasHeldUpAWriter() {
        return nanoTime.getAsLong() - isHoldingUpUntilNanos < 0
                || accounts.stream().anyMatch(Account::isWaitingLong);
    }

    private long usedBytes() {
        accounts.forEach(Account::measureIfPossible);
        return heldBytes.get();
    }

    private boolean isFull() {
        long shared = bytes - bytes / BUDGET_OVER_FLOORS;
        return heldBytes.get() > shared && usedBytes() > shared;
    }

    /** One database's part. */
    final class Account implements AutoCloseable {
        private final DatabaseHandle handle;
        private final RocksDB db;

        /** What an empty buffer takes, which no flush frees. */
        private final long emptyBytes;

        private volatile @Nullable Long waitingSinceNanos;
        private long held;
        private boolean isClosed;

        private Account(DatabaseHandle handle, RocksDB db) throws RocksDBException {
            this.handle = handle;
            this.db = db;
            emptyBytes = bufferedBytes();
        }

        /** Blocks the database's writer until it may write once more. */
        void awaitRoom() throws RocksDBException {
            if (measure() > bytes / BUDGET_OVER_FLOORS / Math.max(1, accounts.size()) && isFull()) {
                waitingSinceNanos = nanoTime.getAsLong();
                try {
                    handle.flush();
                } finally {
                    if (isWaitingLong()) {
                        isHoldingUpUntilNanos = nanoTime.getAsLong() + LONG_WAIT_REMEMBERED.toNanos();
                    }
                    waitingSinceNanos = null;
                }
            }
        }

        private boolean isWaitingLong() {
            Long since = waitingSinceNanos;
            return since != null && nanoTime.getAsLong() - since > LONG_WAIT.toNanos();
        }

        /** Call it after each write. */
        synchronized long measure() throws RocksDBException {
            if (!isClosed) {
                note(Math.max(0, bufferedBytes() - emptyBytes));
            }
            return held;
        }

        private void measureIfPossible() {
            try {
                var _ = measure();
            } catch (RocksDBException _) {
                // Its last measure stands.
            }
        }

        private long bufferedBytes() throws RocksDBException {
            return db.getLongProperty("rocksdb.cur-size-all-mem-tables");
        }

        private void note(long measured) {
            heldBytes.addAndGet(measured - held);
            held = measured;
        }

        /** Call it before the database is closed. */
        @Override
        public synchronized void close() {
            isClosed = true;
            accounts.remove(this);
            note(0);
        }
    }
}
