package dev.driftwood.invocation.home;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Spreads out the retries of all that waited for a shard, for every home that one node leads. They fall due in the same
 * moment, which is too fast for admission to see a queue. Started together they would make each other late, and the calls
 * that were under way. Thread-safe.
 */
public final class RetryPace {
    /** They take one core in so many. */
    private static final int CORES_FOR_EACH = 2;

    /** Homes are reviewed a few times a second, and may start at once what has fallen due in between. */
    private static final Duration BURST = Duration.ofMillis(400);

    private final int cores;
    private final LongSupplier nanoTime;
    private long nextAt;

    public RetryPace(int cores, LongSupplier nanoTime) {
        this.cores = cores;
        this.nanoTime = nanoTime;
        nextAt = nanoTime.getAsLong();
    }

    synchronized boolean isDue() {
        return nanoTime.getAsLong() - nextAt >= 0;
    }

    synchronized void count(Duration cpu) {
        long earliest = nanoTime.getAsLong() - BURST.toNanos();
        nextAt = (nextAt - earliest < 0 ? earliest : nextAt) + cpu.toNanos() * CORES_FOR_EACH / cores;
    }
}
