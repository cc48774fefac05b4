package dev.driftwood.invocation.host;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * A token bucket of CPU time for the attempts that this node starts over again. They may use all of its cores while
 * nothing else wants them, and half otherwise, so a backlog of retries can never shut new work out. Thread-safe.
 */
final class RetryBudget {
    private static final double SHARE_WHEN_CONTENDED = 0.5;

    /** For each core. */
    private static final Duration BURST = Duration.ofMillis(500);

    /** What an attempt costs the platform, however little its function computes. */
    private static final Duration LEAST_COST = Duration.ofMillis(5);

    private final int cores;
    private final long burstNanos;
    private final LongSupplier nanoTime;
    private double creditNanos;
    private long filledAt;

    RetryBudget(int cores, LongSupplier nanoTime) {
        this.cores = cores;
        this.nanoTime = nanoTime;
        burstNanos = cores * BURST.toNanos();
        creditNanos = (double) burstNanos;
        filledAt = nanoTime.getAsLong();
    }

    /**
     * A long function runs into debt, though by no more than a burst, so that it delays the short ones only briefly.
     *
     * @param proceeds asked only if there is credit, and nothing is taken unless it agrees
     */
    synchronized boolean tryTake(Duration cpu, boolean isContended, BooleanSupplier proceeds) {
        long now = nanoTime.getAsLong();
        double earned = (double) (now - filledAt) * cores * (isContended ? SHARE_WHEN_CONTENDED : 1);
        creditNanos = Math.min((double) burstNanos, creditNanos + earned);
        filledAt = now;
        boolean isTaken = creditNanos > 0 && proceeds.getAsBoolean();
        creditNanos -= isTaken ? (double) Math.clamp(cpu.toNanos(), LEAST_COST.toNanos(), burstNanos) : 0;
        return isTaken;
    }
}
