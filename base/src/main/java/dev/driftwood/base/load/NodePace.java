package dev.driftwood.base.load;

import dev.driftwood.base.DecayingCount;
import java.time.Duration;

/**
 * How fast the cluster gets through the work that one node admits, in seconds of CPU time a second. An idle node has no endings to
 * go by, so until it falls behind it is trusted to do as much work as its functions get CPU time. Not thread-safe.
 */
final class NodePace {
    private static final Duration MEMORY = Duration.ofSeconds(2);

    /** Longer calls end too seldom to give a steady rate in that time. */
    private static final double MOST_WORK_OF_A_FREQUENT_CALL = 0.5;

    static final Duration MEMORY_OF_LONG_CALLS = Duration.ofSeconds(20);

    /** However slow a node is, it takes about ten small calls at a time. */
    private static final double LEAST = 0.15;

    private static final double SECONDS_TO_LOSE_TRUST = 0.5;
    private static final double SECONDS_TO_REGAIN_TRUST = 10;

    private final int cores;
    private final DecayingCount ended;
    private final DecayingCount endedOfLongCalls;
    private double usableCores;
    private double trusted;

    /** The best pace of late. */
    private double seen;

    /** Less than its cores while it is cold. */
    private double mostTrusted;

    NodePace(int cores, long now) {
        this.cores = cores;
        usableCores = cores;
        endSlowStart();
        ended = new DecayingCount(MEMORY, now);
        endedOfLongCalls = new DecayingCount(MEMORY_OF_LONG_CALLS, now);
    }

    double at(long now) {
        return Math.max(measured(now), Math.max(Math.min(trusted, mostCredible()), LEAST));
    }

    private double mostCredible() {
        return Math.max(usableCores, seen);
    }

    double usableCores() {
        return usableCores;
    }

    void noteShareOfCores(double share) {
        usableCores = share * cores;
    }

    private double measured(long now) {
        return ended.at(now) / (double) MEMORY.toSeconds()
                + endedOfLongCalls.at(now) / (double) MEMORY_OF_LONG_CALLS.toSeconds();
    }

    static boolean isLong(double work) {
        return work > MOST_WORK_OF_A_FREQUENT_CALL;
    }

    void noteEnded(double work, long now) {
        (isLong(work) ? endedOfLongCalls : ended).add(work, now);
    }

    void beginSlowStart() {
        trusted = 0;
        mostTrusted = 0;
    }

    boolean isInSlowStart() {
        return mostTrusted < cores;
    }

    void endSlowStart() {
        trusted = cores;
        mostTrusted = cores;
    }

    void loseTrust(double forSeconds) {
        trusted = Math.min(trusted, mostCredible()) * Math.exp(-forSeconds / SECONDS_TO_LOSE_TRUST);
    }

    /** A pace that has been seen is trusted for a while too, since a stall ends nothing and says nothing of the cores. */
    void regainTrust(double forSeconds, long now) {
        double step = cores * forSeconds / SECONDS_TO_REGAIN_TRUST;
        mostTrusted = Math.min(cores, mostTrusted + step);
        seen = Math.max(measured(now), seen - step);
        trusted = Math.max(measured(now), Math.clamp(cores, trusted - step, trusted + step));
    }

    /** With no queue left, trust returns as quickly as it was lost. */
    void restoreTrust(double forSeconds, long now) {
        regainTrust(forSeconds, now);
        trusted = Math.max(trusted, Math.min(mostTrusted, trusted + cores * forSeconds / SECONDS_TO_LOSE_TRUST));
    }
}
