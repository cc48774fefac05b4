package dev.driftwood.base;

import java.time.Duration;

/** A sum whose terms decay exponentially. At a steady rate it settles at what is added in one mean life. Thread-safe. */
public final class DecayingCount {
    private final double meanLifeNanos;
    private double count;
    private long addedAt;

    public DecayingCount(Duration meanLife, long nowNanos) {
        meanLifeNanos = (double) meanLife.toNanos();
        addedAt = nowNanos;
    }

    /** Returns the new count. */
    public synchronized double add(double amount, long nowNanos) {
        count = at(nowNanos) + amount;
        addedAt += Math.max(0, nowNanos - addedAt);
        return count;
    }

    public synchronized double at(long nowNanos) {
        return count * Math.exp((double) -Math.max(0, nowNanos - addedAt) / meanLifeNanos);
    }

    /** The time since anything was added. */
    public synchronized Duration idle(long nowNanos) {
        return Duration.ofNanos(Math.max(0, nowNanos - addedAt));
    }
}
