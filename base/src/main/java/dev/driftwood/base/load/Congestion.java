package dev.driftwood.base.load;

import dev.driftwood.base.DecayingCount;
import java.time.Duration;

/**
 * Whether a node's calls queue, and whether that is a burst or a flood. Times and work are in seconds. Not thread-safe.
 *
 * <p>Only what ends with its cause is evidence: the wait for a core or a thread, and the load that is offered. A call's length is
 * none, since refusing shortens no wait for a disk or a service. Nor is a refusal by itself, or refusals would bring more of them.
 */
final class Congestion {
    /** A burst may take most of the second that a call has. */
    static final double HORIZON_OF_A_BURST = 0.7;

    /** A lasting queue gains nothing by its length, and its slowest calls take twice the mean. */
    static final double HORIZON_OF_A_FLOOD = HORIZON_OF_A_BURST / 2;

    /** A call that waits longer is slow. */
    static final double SLOW_AFTER = 0.15;

    /** A dead shard or a slow disk delays some calls. Only a queue delays nearly all. */
    static final double SLOW_SHARE_OF_A_QUEUE = 0.75;

    /** Bursts keep calls waiting for cores for no more of the time than this. */
    private static final double SLOW_SHARE_OF_A_BURST = 0.5;

    /** On full cores a call takes 20 to 130 times as long as one message waits for a thread. Guessing too few would let a queue grow. */
    private static final int WAITS_FOR_A_THREAD = 130;

    /** A burst becomes a flood by degrees, as the share of refusals rises to this, or as the queue at the cores lasts. */
    private static final double REFUSED_IN_A_FLOOD = 0.25;

    /** The refusals after one stall are a small share of this time's calls. */
    private static final Duration MEMORY_OF_A_FLOOD = Duration.ofSeconds(3);

    private static final Duration MEMORY_OF_QUEUES = Duration.ofSeconds(2);
    private static final double SHARE_BY_CHANCE = 0.02;

    /** Added to the calls among which refusals are counted, so that a few by chance are no flood. */
    private static final double CALLS_THAT_PROVE_LITTLE = 8;

    private final DecayingCount offered;
    private final RecentShare queuedForCores;
    private final RecentShare queued;
    private final RecentShare queueing;
    private final RecentShare refused;
    private final RecentShare refusedForAWhile;
    private final RecentShare refusedOfLongCalls;
    private final RecentWaits waits;
    private double mostForThreads;
    private double waitForThreads;
    private double waitForCore;
    private long waitForCoreNotedAt;

    Congestion(long now) {
        waitForCoreNotedAt = now;
        offered = new DecayingCount(RecentShare.MEMORY, now);
        queuedForCores = new RecentShare(MEMORY_OF_QUEUES, secondsOf(MEMORY_OF_QUEUES) / 4, now);
        queued = new RecentShare(MEMORY_OF_QUEUES, secondsOf(MEMORY_OF_QUEUES) / 4, now);
        queueing = new RecentShare(RecentShare.MEMORY, Double.MIN_VALUE, now);
        refused = new RecentShare(RecentShare.MEMORY, CALLS_THAT_PROVE_LITTLE, now);
        refusedForAWhile = new RecentShare(MEMORY_OF_A_FLOOD, CALLS_THAT_PROVE_LITTLE, now);
        refusedOfLongCalls = new RecentShare(NodePace.MEMORY_OF_LONG_CALLS, CALLS_THAT_PROVE_LITTLE, now);
        waits = new RecentWaits(now);
    }

    void noteWaitForCore(Duration wait, long now) {
        waitForCoreNotedAt = now;
        waitForCore = secondsOf(wait);
    }

    /**
     * @param lag how long messages wait for a thread
     * @param steepLoad in cores. Beyond it a queue grows too quickly for the calls that have ended to tell its length
     */
    void review(Duration lag, double steepLoad, Duration interval, long now) {
        // Only calls bring news of the cores, and requests for objects go on without any.
        if ((double) (now - waitForCoreNotedAt) / 1e9 > waitForCore + HORIZON_OF_A_BURST) {
            waitForCore = 0;
        }
        mostForThreads = WAITS_FOR_A_THREAD * secondsOf(lag);
        double seen = isOfferedMoreThan(steepLoad, now) ? mostForThreads : waits.mostInQueues(now);
        waitForThreads = waits.shareOfWorkOnThreads(now) * Math.min(mostForThreads, seen);
        queuedForCores.add(waitForCore > SLOW_AFTER, secondsOf(interval), now);
        queued.add(Math.max(waitForCore, waitForThreads) > SLOW_AFTER, secondsOf(interval), now);
        queueing.add(isQueueing(), secondsOf(interval), now);
    }

    void noteVerdict(boolean isRefused, double work, double pace, long now) {
        offered.add(work, now);
        boolean isOfAFlood = isRefused && isOverloaded(pace, now);
        if (NodePace.isLong(work)) {
            refusedOfLongCalls.add(isOfAFlood, 1, now);
        } else {
            refused.add(isOfAFlood, 1, now);
            refusedForAWhile.add(isOfAFlood, 1, now);
        }
    }

    /** @param wait all that a call has waited until its end, or until it reached another service */
    void noteWaited(double wait, double work, long now) {
        waits.add(wait, timeInQueues(), work, now);
    }

    /** Going by the messages' wait alone, which other programs on the host lengthen too. */
    double mostForThreads() {
        return mostForThreads;
    }

    double waitForCore() {
        return waitForCore;
    }

    double waitForThreads() {
        return waitForThreads;
    }

    /** About how long a call now spends in queues. */
    double timeInQueues() {
        return waitForCore + waitForThreads;
    }

    boolean isQueueing() {
        return timeInQueues() > SLOW_AFTER;
    }

    /** Whether calls queue, or more is asked than ends at this pace, so that they soon will. */
    boolean isOverloaded(double pace, long now) {
        return isQueueing() || isOfferedMoreThan(pace, now);
    }

    private boolean isOfferedMoreThan(double cores, long now) {
        return offered.at(now) > cores * secondsOf(RecentShare.MEMORY);
    }

    /** Whether queues are rare, and not merely short for a moment as in any flood. */
    boolean isOver(long now) {
        return queueing.at(now) < 1 - SLOW_SHARE_OF_A_QUEUE;
    }

    boolean hasLatelyQueued(long now) {
        return queuedForCores.at(now) + refused.at(now) > SHARE_BY_CHANCE;
    }

    /** Whether most calls are being refused, as in no burst. */
    boolean isBeyondAnyBurst(long now) {
        return refused.at(now) >= 2 * REFUSED_IN_A_FLOOD;
    }

    /** From 0 for a burst to 1 for a flood, among calls of about this weight. */
    double floodOf(double work, long now) {
        return Math.clamp(NodePace.isLong(work) ? floodOfLongCalls(now) : floodOfFrequentCalls(queued, now), 0, 1);
    }

    /** The same among any calls. */
    double flood(long now) {
        return Math.clamp(Math.max(floodOfFrequentCalls(queued, now), floodOfLongCalls(now)), 0, 1);
    }

    /** The same, unless only threads queue and nothing is refused. Then it is the host that is busy, or the clients that wait. */
    double provenFlood(long now) {
        return Math.clamp(Math.max(floodOfFrequentCalls(queuedForCores, now), floodOfLongCalls(now)), 0, 1);
    }

    /** Every gateway sees a lasting queue. Going by refusals alone, those that had none would keep the others' share. */
    private double floodOfFrequentCalls(RecentShare queue, long now) {
        double lasting = (queue.at(now) - SLOW_SHARE_OF_A_BURST) / (SLOW_SHARE_OF_A_QUEUE - SLOW_SHARE_OF_A_BURST);
        return Math.max(Math.min(refused.at(now), refusedForAWhile.at(now)) / REFUSED_IN_A_FLOOD, lasting);
    }

    /** They come too seldom for a short memory, so it is the end of the queue that ends their flood. */
    private double floodOfLongCalls(long now) {
        return isOver(now) ? 0 : refusedOfLongCalls.at(now) / REFUSED_IN_A_FLOOD;
    }

    /** A flood shortens only the queue, so it leaves the time that calls spend outside of any. */
    double horizonAt(double flood, long now) {
        double ownLength = waits.outsideOfQueues(now);
        double least = Math.min(HORIZON_OF_A_FLOOD + ownLength, HORIZON_OF_A_BURST);
        return HORIZON_OF_A_BURST - flood * (HORIZON_OF_A_BURST - least);
    }

    static double secondsOf(Duration time) {
        return (double) time.toNanos() / 1e9;
    }
}
