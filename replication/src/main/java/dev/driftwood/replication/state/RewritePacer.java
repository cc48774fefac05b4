package dev.driftwood.replication.state;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Spaces out the rewrites of a node's databases. RocksDB's own limiter would slow the flushes too, and keep the thread that all
 * compactions share for longer. Thread-safe.
 */
final class RewritePacer {
    private final long bytesPerSecond;
    private final LongSupplier nanoTime;
    private volatile long restEndNanos;

    RewritePacer(long bytesPerSecond, LongSupplier nanoTime) {
        this.bytesPerSecond = bytesPerSecond;
        this.nanoTime = nanoTime;
        this.restEndNanos = nanoTime.getAsLong();
    }

    boolean isResting() {
        return nanoTime.getAsLong() - restEndNanos < 0;
    }

    void noteWritten(long bytes) {
        restEndNanos = nanoTime.getAsLong()
                + Duration.ofSeconds(bytes).dividedBy(bytesPerSecond).toNanos();
    }
}
