package dev.driftwood.base.load;

import java.time.Duration;

/** The least of the values that were added within the last half of a memory, or up to all of it. Not thread-safe. */
final class RecentMinimum {
    private static final double NONE = Double.POSITIVE_INFINITY;

    private final long periodNanos;
    private long periodBeganAt;
    private double ofThisPeriod = NONE;
    private double ofLastPeriod = NONE;

    RecentMinimum(Duration memory, long now) {
        periodNanos = memory.toNanos() / 2;
        periodBeganAt = now;
    }

    void add(double value, long now) {
        advanceTo(now);
        ofThisPeriod = Math.min(ofThisPeriod, value);
    }

    /** Zero if there were none. */
    double at(long now) {
        advanceTo(now);
        double least = Math.min(ofThisPeriod, ofLastPeriod);
        return least == NONE ? 0 : least;
    }

    private void advanceTo(long now) {
        long periods = (now - periodBeganAt) / periodNanos;
        if (periods > 0) {
            ofLastPeriod = periods == 1 ? ofThisPeriod : NONE;
            ofThisPeriod = NONE;
            periodBeganAt += periods * periodNanos;
        }
    }
}
