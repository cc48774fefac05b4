package dev.driftwood.invocation.notice;

import dev.driftwood.base.MonotonicClock;
import java.util.concurrent.TimeUnit;

/**
 * The time by which one shard's notices are paused. A new leader cannot tell how much of a pause is left, so it skips to the end of the
 * first. That only brings a post forward: time that was skipped never counts towards giving a notice up. Thread-safe.
 */
final class NoticeClock {
    /** No reading is earlier. */
    static final long AT_ONCE = 0;

    private final MonotonicClock timer;
    private long setAtNanos;
    private long setToMillis;

    NoticeClock(MonotonicClock timer, long millis) {
        this.timer = timer;
        setAtNanos = timer.nanos();
        setToMillis = millis;
    }

    synchronized long millis() {
        return setToMillis + TimeUnit.NANOSECONDS.toMillis(timer.nanos() - setAtNanos);
    }

    /** For a reading that may be an earlier leader's. */
    synchronized void catchUpWith(long reading) {
        if (reading > millis()) {
            setAtNanos = timer.nanos();
            setToMillis = reading;
        }
    }

    /** How much time has surely passed since that reading. */
    synchronized long measuredSince(long reading) {
        return Math.max(0, millis() - Math.max(reading, setToMillis));
    }
}
