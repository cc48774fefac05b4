package dev.driftwood.net.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long this node has lately taken to confirm a write that came at a random moment: to wake up, to sync, and to hear from its
 * quickest witnesses. Every commit that it leads or completes waits for that, whether its cores, its disk or its link is the cause, and
 * it goes on when the node leads nothing. Thread-safe.
 *
 * <p>Rounds count by their length, so a machine that stalls is not excused by its many quick ones in between. But they begin only while
 * the process runs, so only a timer shows how long it stands still.
 */
public final class ConfirmationTimes {
    static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int PERIODS_KEPT = 6;

    /** One when it arrives, and one for the answer of a follower. */
    private static final int WAKE_UPS_OF_A_WRITE = 2;

    private final Deque<Long> periodsMicros = new ArrayDeque<>();
    private final WeightedMean wakeUps = new WeightedMean();
    private final WeightedMean syncs = new WeightedMean();
    private final WeightedMean rounds = new WeightedMean();
    private int emptyPeriods;
    private volatile long typicalMicros;

    ConfirmationTimes() {}

    synchronized void addWakeUp(Duration lateness) {
        wakeUps.add(lateness, 1);
    }

    public synchronized void addSync(Duration time) {
        syncs.add(time, 1);
    }

    public synchronized void addRound(Duration time) {
        rounds.add(time, time.toNanos());
    }

    /** Returns a time that all but one of the last periods have reached, which is zero until there are enough of them. */
    synchronized long endPeriod() {
        long roundMicros = rounds.takeMicros();
        long ownMicros = WAKE_UPS_OF_A_WRITE * wakeUps.takeMicros() + syncs.takeMicros();
        if (roundMicros > 0) {
            periodsMicros.addLast(ownMicros + roundMicros);
            emptyPeriods = 0;
        } else if (++emptyPeriods == PERIODS_KEPT) {
            periodsMicros.clear();
        }
        if (periodsMicros.size() > PERIODS_KEPT) {
            periodsMicros.removeFirst();
        }
        long[] sorted =
                periodsMicros.stream().mapToLong(Long::longValue).sorted().toArray();
        typicalMicros = sorted.length == 0 ? 0 : sorted[sorted.length / 2];
        return sorted.length < PERIODS_KEPT ? 0 : sorted[1];
    }

    /** The median period's, or zero. It rises before what {@link #endPeriod} returns, and falls after it. */
    long typicalMicros() {
        return typicalMicros;
    }

    private static final class WeightedMean {
        private double weights;
        private double weightedNanos;

        void add(Duration time, long weight) {
            weights += (double) weight;
            weightedNanos += (double) weight * (double) time.toNanos();
        }

        long takeMicros() {
            long micros = weights == 0 ? 0 : (long) (weightedNanos / weights / 1000);
            weights = 0;
            weightedNanos = 0;
            return micros;
        }
    }
}
