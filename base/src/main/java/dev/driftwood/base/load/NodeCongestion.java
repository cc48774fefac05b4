package dev.driftwood.base.load;

import dev.driftwood.base.DecayingMean;
import java.time.Duration;

/** How far this node's prices for calls can be trusted, by how long its messages have lately waited for threads. Not thread-safe. */
final class NodeCongestion {
    private static final Duration CONGESTED_LAG = Duration.ofMillis(10);

    /** A commit waits about six times, and a call makes several. */
    private static final Duration FAR_LAG = Duration.ofMillis(100);

    /** The wait for a thread flickers. A flood would get in through each dip, and a burst would make its own peak. */
    private static final Duration LAG_HALF_LIFE = Duration.ofSeconds(1);

    /** Until the JVM has compiled a node's code, calls cost it many times their price. At first it has no time to wait for signs of that. */
    private static final Duration STARTING = Duration.ofSeconds(10);

    private static final Duration COLD = Duration.ofMinutes(1);

    private final DecayingMean meanLagNanos;
    private long now;
    private long startedAt;

    NodeCongestion(long time) {
        meanLagNanos = new DecayingMean(LAG_HALF_LIFE, 1, time);
        now = time - LAG_HALF_LIFE.toNanos();
        startedAt = now - COLD.toNanos();
    }

    void sample(long time, Duration lag) {
        meanLagNanos.add((double) lag.toNanos(), (double) Math.min(time - now, LAG_HALF_LIFE.toNanos()), time);
        now = time;
    }

    /** From 0 on an idle cluster to 1 on one that is short of CPU. */
    double level() {
        return isStarting()
                ? 1
                : Math.min(
                        1,
                        Math.pow(
                                meanLagNanos.valueAt(now) / (double) CONGESTED_LAG.toNanos(),
                                FlowRateController.STEEPNESS));
    }

    void startedAt(long time) {
        startedAt = time;
    }

    boolean isStarting() {
        return now - startedAt < STARTING.toNanos();
    }

    boolean isCold() {
        return now - startedAt < COLD.toNanos();
    }

    /** Such a node finishes only a few calls a second, of all flows together. */
    boolean isOverwhelmed() {
        return isCold() && meanLagNanos.valueAt(now) >= (double) FAR_LAG.toNanos();
    }
}
