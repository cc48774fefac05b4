package dev.driftwood.base;

import java.time.Duration;

/**
 * A weighted mean of samples whose weights halve with age. It always includes a sample of zero with a fixed weight, so
 * that a few samples prove little, and the mean returns to zero once samples stop coming. Not thread-safe.
 */
public final class DecayingMean {
    private final double halfLifeNanos;
    private final double zeroWeight;
    private double weightedSum;
    private double weight;
    private long decayedAt;

    public DecayingMean(Duration halfLife, double zeroWeight, long nowNanos) {
        assert zeroWeight > 0 : "the mean of no samples must be defined";
        this.halfLifeNanos = (double) halfLife.toNanos();
        this.zeroWeight = zeroWeight;
        this.decayedAt = nowNanos;
    }

    /** The fraction of anything with this half-life that is left after so long. */
    public static double remainingAfter(long elapsedNanos, double halfLifeNanos) {
        return Math.pow(0.5, (double) elapsedNanos / halfLifeNanos);
    }

    public void add(double sample, double sampleWeight, long nowNanos) {
        decayTo(nowNanos);
        weightedSum += sample * sampleWeight;
        weight += sampleWeight;
    }

    public double valueAt(long nowNanos) {
        decayTo(nowNanos);
        return weightedSum / (weight + zeroWeight);
    }

    private void decayTo(long nowNanos) {
        if (nowNanos - decayedAt > 0) {
            double remaining = remainingAfter(nowNanos - decayedAt, halfLifeNanos);
            weightedSum *= remaining;
            weight *= remaining;
            decayedAt = nowNanos;
        }
    }
}
