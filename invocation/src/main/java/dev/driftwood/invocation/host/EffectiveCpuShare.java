package dev.driftwood.invocation.host;

import java.time.Duration;

/**
 * How much of its cores a node really has for functions: the CPU time that recent turns got, over what they were due.
 * The JIT compiler, consensus and other processes take the rest. Without this, a starved node would see short queues,
 * and accept work that it cannot finish. Not thread-safe.
 */
final class EffectiveCpuShare {
    /** Evidence fades as more arrives, by half for each this much. */
    private static final double HALF_LIFE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final double LEAST = 0.02;

    private double gotNanos = HALF_LIFE_NANOS;
    private double dueNanos = HALF_LIFE_NANOS;

    void observe(long cpuNanos, double wasDueNanos) {
        double kept = Math.pow(0.5, wasDueNanos / HALF_LIFE_NANOS);
        gotNanos = gotNanos * kept + (double) cpuNanos;
        dueNanos = dueNanos * kept + wasDueNanos;
    }

    double value() {
        return Math.clamp(gotNanos / dueNanos, LEAST, 1);
    }
}
