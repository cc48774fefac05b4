package dev.driftwood.replication.state;

import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupId;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a database from being freed while it is in use, and from being used once it is closed or has failed. Thread-safe. */
final class DatabaseHandle implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(DatabaseHandle.class);
    private static final Duration FLUSH_POLL = Duration.ofMillis(2);

    private final GroupId group;
    private final RocksDB db;
    private final boolean reportsFailedFlushes;
    private final ReentrantReadWriteLock users = new ReentrantReadWriteLock();
    private boolean closed;
    private volatile boolean damaged;
    private volatile boolean outOfRoom;

    interface Call<T> {
        T on(RocksDB db) throws RocksDBException;
    }

    DatabaseHandle(GroupId group, RocksDB db, boolean reportsFailedFlushes) {
        this.reportsFailedFlushes = reportsFailedFlushes;
        this.group = group;
        this.db = db;
    }

    boolean isDamaged() {
        return damaged;
    }

    boolean isOutOfRoom() {
        return outOfRoom;
    }

    /** The same thread must {@link #release} it. */
    void acquire() throws NotApplied {
        users.readLock().lock();
        if (closed || damaged || outOfRoom) {
            release();
            throw unusable(damaged ? "damaged" : "closed");
        }
    }

    Lock readLock() {
        return users.readLock();
    }

    void release() {
        users.readLock().unlock();
    }

    <T> T call(Call<T> call) throws NotApplied {
        acquire();
        try {
            return call.on(db);
        } catch (RocksDBException e) {
            boolean wasCancelled = e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete;
            throw wasCancelled ? unusable("closing") : condemn(failedWrite(e));
        } finally {
            release();
        }
    }

    /** For a look at a database that may have been condemned. A failure changes nothing. */
    <T> T callDespiteDamage(Call<T> call) throws NotApplied {
        users.readLock().lock();
        try {
            if (closed) {
                throw unusable("closed");
            }
            return call.on(db);
        } catch (RocksDBException _) {
            throw unusable("damaged");
        } finally {
            release();
        }
    }

    /** Returns once all that was written is synced. The caller has acquired the database. */
    void flush() throws RocksDBException {
        long failures = db.getLongProperty("rocksdb.background-errors");
        // A damaged database may never get the compaction that would end a stall.
        try (var how = new FlushOptions()
                .setWaitForFlush(reportsFailedFlushes)
                .setAllowWriteStall(damaged || !reportsFailedFlushes)) {
            db.flush(how);
        }
        while (!reportsFailedFlushes && db.getLongProperty("rocksdb.num-immutable-mem-table") > 0) {
            if (db.getLongProperty("rocksdb.background-errors") > failures) {
                outOfRoom = true;
                throw new OutOfSpaceException("the disk has refused to flush the state of " + group);
            }
            LockSupport.parkNanos(FLUSH_POLL.toNanos());
        }
    }

    NotApplied condemn(DamagedReplicaException how) {
        damaged = true;
        log.warn("The state of {} is damaged or unreadable: {}", group, how.getMessage());
        return unusable("damaged");
    }

    /**
     * A background compaction or flush reports what it met through the next write.
     *
     * @throws OutOfSpaceException if that is all that is wrong
     */
    DamagedReplicaException failedWrite(RocksDBException failure) {
        if (OutOfSpaceException.isShownBy(failure)) {
            outOfRoom = true;
        }
        return DamagedReplicaException.shownBy(failure, "cannot write the state of " + group);
    }

    private NotApplied unusable(String why) {
        return new NotApplied("this node's replica of " + group + " is " + why);
    }

    /** Waits for its users. */
    @Override
    public void close() {
        users.writeLock().lock();
        try {
            closed = true;
            db.close();
        } finally {
            users.writeLock().unlock();
        }
    }
}
