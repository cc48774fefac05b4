package dev.driftwood.base.load;

import dev.driftwood.base.DecayingMean;
import java.time.Duration;
import java.util.Arrays;

/**
 * How long the next request of some kind is expected to queue in all, by what the last ones met. In nanoseconds. Not
 * thread-safe.
 *
 * <p>Short and long turns on a core have separate queues, so their delays are kept apart. Otherwise the many short turns
 * that do not wait would hide the one long turn that does.
 */
final class QueueDelayForecast {
    private static final Duration HALF_LIFE = Duration.ofMillis(100);

    /**
     * A flow that is held back observes nothing, so its last observations lose their hold until it is let in again. Under
     * overload they do so no faster than they came: a flow that is one of hundreds at a queue must not expect its own pause
     * to drain it.
     */
    private static final Duration SHORTEST_BELIEF = Duration.ofMillis(300);

    private static final Duration LONGEST_BELIEF = Duration.ofSeconds(2);

    /** A cold node can forecast a wait of minutes. */
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(4);

    /** A function starts where it is admitted, opens its source, and may go on there after a read or a write. */
    private static final int TURNS_AT_THE_GATEWAY = 3;

    /** A flow of a few calls a second has one commit in its recent mean, and that one may have met a fault in its own shard. */
    private static final int COMMITS_COMPARED = 8;

    private final RecentMean longTurns;
    private final RecentMean shortTurns;
    private final RecentMean gatewayTurns;
    private final RecentMean commitsPerNano;
    private final double[] lastCommits = new double[COMMITS_COMPARED];
    private long commits;

    /** Admitted work that has reached no queue yet. It counts as delay, or a whole surge would pass before any showed. */
    private double unobservedCost;

    private boolean isOverloaded;
    private long now;

    private final class RecentMean {
        private final DecayingMean mean = new DecayingMean(HALF_LIFE, Double.MIN_NORMAL, now);
        private long addedAt = now;
        private long beliefHalfLife = SHORTEST_BELIEF.toNanos();
        private boolean hasSamples;
        double value = 1;

        void add(double sample) {
            mean.add(sample, 1, now);
            value = mean.valueAt(now);
            beliefHalfLife = Math.clamp(
                    Math.max(2 * (now - addedAt), beliefHalfLife * 3 / 4),
                    SHORTEST_BELIEF.toNanos(),
                    LONGEST_BELIEF.toNanos());
            addedAt = now;
            hasSamples = true;
        }

        double believed() {
            return belief() * value;
        }

        double belief() {
            long halfLife = isOverloaded ? beliefHalfLife : SHORTEST_BELIEF.toNanos();
            return hasSamples ? DecayingMean.remainingAfter(now - addedAt, (double) halfLife) : 0;
        }
    }

    QueueDelayForecast(long now) {
        this.now = now;
        longTurns = new RecentMean();
        shortTurns = new RecentMean();
        gatewayTurns = new RecentMean();
        commitsPerNano = new RecentMean();
    }

    void advance(long time, boolean isOverloaded) {
        this.isOverloaded = isOverloaded;
        unobservedCost *= DecayingMean.remainingAfter(time - now, (double) HALF_LIFE.toNanos());
        now = time;
    }

    /** Its later turns may be on nodes with no queue, which would hide this one in a mean of them all. */
    void arrived(Duration waitForAShortTurnHere) {
        gatewayTurns.add(believable(waitForAShortTurnHere));
    }

    void admitted(double cost) {
        unobservedCost += cost;
    }

    void queued(Duration delay, boolean isShort, double cost) {
        (isShort ? shortTurns : longTurns).add(believable(delay));
        unobservedCost = Math.max(0, unobservedCost - cost);
    }

    /**
     * A full log is a queue that nobody quotes, so it shows only in how long commits take. An election makes some commits
     * slow too, but a queue makes all of them slow. So this takes their harmonic mean, which follows the quickest, and
     * counts none as slower than all of the last few.
     */
    void committed(Duration latency) {
        lastCommits[(int) (commits++ % COMMITS_COMPARED)] = believable(latency);
        if (commits >= COMMITS_COMPARED) {
            commitsPerNano.add(1 / Arrays.stream(lastCommits).min().orElseThrow());
        }
    }

    /** @param otherwise the wait for a long turn to go by, as far as none has been observed lately */
    double nanos(double otherwise, double unobservedOfOthers) {
        double forCores = nanosForALongTurn()
                + (1 - longTurns.belief()) * otherwise
                + Math.max(shortTurns.believed(), TURNS_AT_THE_GATEWAY * gatewayTurns.believed());
        return Math.max(
                forCores + Math.max(unobservedCost, unobservedOfOthers),
                commitsPerNano.belief() / commitsPerNano.value);
    }

    double unobservedCost() {
        return unobservedCost;
    }

    double nanosForALongTurn() {
        return longTurns.believed();
    }

    private static double believable(Duration delay) {
        return (double) Math.clamp(delay.toNanos(), 1, LONGEST_DELAY.toNanos());
    }
}
