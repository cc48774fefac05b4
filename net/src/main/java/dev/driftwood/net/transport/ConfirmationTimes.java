package dev.driftwood.net.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long this node has lately taken to have a write confirmed by its quickest peers. Every commit that it leads or completes waits
 * for that, whether its cores, its disk or its link is the cause, and it goes on when the node leads nothing. Thread-safe.
 *
 * <p>Each period counts with the time that a write which came at a random moment would have met, so a machine that stalls is not excused
 * by its many quick confirmations in between.
 */
final class ConfirmationTimes {
    static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int PERIODS_KEPT = 8;

    private final Deque<Long> periodsMicros = new ArrayDeque<>();
    private double sumOfMicros;
    private double sumOfSquares;
    private int emptyPeriods;
    private volatile long typicalMicros;

    synchronized void add(Duration time) {
        double micros = (double) time.toNanos() / 1000;
        sumOfMicros += micros;
        sumOfSquares += micros * micros;
    }

    /** Returns a time that nearly all of the last periods have reached, which is zero until there are enough of them. */
    synchronized long endPeriod() {
        if (sumOfMicros > 0) {
            periodsMicros.addLast((long) (sumOfSquares / sumOfMicros));
            emptyPeriods = 0;
        } else if (++emptyPeriods == PERIODS_KEPT) {
            periodsMicros.clear();
        }
        if (periodsMicros.size() > PERIODS_KEPT) {
            periodsMicros.removeFirst();
        }
        sumOfMicros = 0;
        sumOfSquares = 0;
        long[] sorted =
                periodsMicros.stream().mapToLong(Long::longValue).sorted().toArray();
        typicalMicros = sorted.length == 0 ? 0 : sorted[sorted.length / 2];
        return sorted.length < PERIODS_KEPT ? 0 : sorted[PERIODS_KEPT / 4];
    }

    /** The median period's, or zero. It rises before what {@link #endPeriod} returns, and falls after it. */
    long typicalMicros() {
        return typicalMicros;
    }
}
