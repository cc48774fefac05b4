package dev.driftwood.cluster.admission;

import java.time.Duration;

/**
 * A token bucket that fills more slowly the more a node lags. Not thread-safe.
 *
 * <p>The rate is a fixed, steep curve of the lag, so it settles wherever it meets what the cluster can do, with nothing
 * to learn or to unlearn. A node that is cold, and ten times slower, settles at about twice the lag. The curve's
 * tail is flatter, since a starved node lags even with no queue: a few requests pass in each lag, which builds none.
 *
 * <pre>
 *   lag, ms                             10     20   30   45   100   400
 *   fares a second for each core    10,800  1,350  400  178    80    20
 * </pre>
 */
final class Pace {
    private static final double USUAL_LAG_NANOS = Duration.ofMillis(30).toNanos();
    private static final double USUAL_RATE = 400;
    private static final int STEEPNESS = 3;
    private static final double LEAST_IN_EACH_LAG = 8;
    private static final double MOST_RATE = 50_000;
    private static final double BURST = 64;

    private final int cores;
    private double perSecond;
    private double credit;
    private long filledAt;

    Pace(int cores, long now) {
        this.cores = cores;
        credit = burst();
        filledAt = now;
    }

    void fill(Duration lag, long now) {
        double curve = USUAL_RATE * Math.pow(USUAL_LAG_NANOS / (double) lag.toNanos(), STEEPNESS);
        double tail = LEAST_IN_EACH_LAG * 1e9 / (double) lag.toNanos();
        perSecond = cores * Math.min(MOST_RATE, Math.max(curve, tail));
        credit = Math.min(burst(), credit + perSecond * (double) (now - filledAt) / 1e9);
        filledAt = now;
    }

    boolean tryTake(double fare) {
        return takeAbove(0, fare);
    }

    /** Runs into debt, which holds everybody else back until it is paid. */
    boolean tryBorrow(double fare) {
        return takeAbove(-burst(), fare);
    }

    double faresIn(Duration time) {
        return perSecond * (double) time.toNanos() / 1e9;
    }

    private boolean takeAbove(double least, double fare) {
        boolean isEnough = credit - Math.min(fare, burst()) >= least;
        credit -= isEnough ? fare : 0;
        return isEnough;
    }

    private double burst() {
        return BURST * cores;
    }
}
