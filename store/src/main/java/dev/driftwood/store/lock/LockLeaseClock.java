package dev.driftwood.store.lock;

import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The time by which turns run out. It passes more slowly while messages wait for threads. Thread-safe.
 *
 * <p>A lease is meant to end the turn of a holder that is dead or stuck. On full cores every holder is slow, and if each lost its
 * turn in the middle of its commit, rivals would spoil one another's runs just when there is no time to repeat them.
 */
final class LockLeaseClock implements MonotonicClock {
    /** On full cores a log entry takes some 30 such waits, and a turn up to 400. At this one it still fits in a lease. */
    private static final Duration HARMLESS_LAG = Duration.ofMillis(2);

    /** Those who wait for a dead holder then have half of their time left. */
    private static final int MOST_SLOWDOWN = 10;

    private final MonotonicClock real;
    private final Supplier<Duration> lag;
    private long readAt;
    private long nanos;

    LockLeaseClock(MonotonicClock real, Supplier<Duration> lag) {
        this.real = real;
        this.lag = lag;
        readAt = real.nanos();
    }

    @Override
    public synchronized long nanos() {
        long now = real.nanos();
        nanos += (long) ((double) (now - readAt) / slowdown());
        readAt = now;
        return nanos;
    }

    @Override
    public void sleep(Duration time) throws InterruptedException {
        real.sleep(Duration.ofNanos((long) ((double) time.toNanos() * slowdown())));
    }

    private double slowdown() {
        return Math.clamp((double) lag.get().toNanos() / (double) HARMLESS_LAG.toNanos(), 1, MOST_SLOWDOWN);
    }
}
