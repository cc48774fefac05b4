package dev.driftwood.replication.ratis;

import dev.driftwood.net.transport.SchedulingDelayMonitor;
import dev.driftwood.replication.ratis.patches.AppenderScheduler;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * How long this node's groups put off work so as to do it in fewer, larger steps. An entry costs about as much with
 * twenty commands as with one, but waiting for company is only a loss while nothing else waits. So this follows the
 * signals that admission uses.
 *
 * @param schedulingDelay how long messages have lately waited for a thread, as {@link SchedulingDelayMonitor} measures it
 * @param backlog how long functions have lately waited for a core
 */
public record BatchingPolicy(Supplier<Duration> schedulingDelay, Supplier<Duration> backlog) {
    private static final int GAP_OVER_DELAY = 64;
    private static final int SYNC_OVER_LINGER = 4;
    private static final Duration LONGEST_LINGER = Duration.ofMillis(250);
    private static final Duration LONGEST_GAP = Duration.ofMillis(75);

    /** Waking a thread on an idle core takes less than this. */
    private static final Duration BUSY_ABOVE = Duration.ofNanos(250_000);

    /** With less, the cores are seldom full. */
    private static final Duration BUSY_ABOVE_BACKLOG = Duration.ofMillis(10);

    /** With less, the CPU time that shared rounds save shortens the queue by less than they add to each commit (journal 6101). */
    private static final Duration SHARES_ROUNDS_ABOVE_BACKLOG = Duration.ofMillis(50);

    private static final Duration LONGEST_ROUND_GAP = Duration.ofMillis(50);

    /** For a node that runs no functions. */
    public BatchingPolicy(Supplier<Duration> schedulingDelay) {
        this(schedulingDelay, () -> Duration.ZERO);
    }

    /** How long after the last round of witnesses the next may begin, if all that wait for it can. */
    public Duration roundGap() {
        long excessNanos = backlog.get().minus(SHARES_ROUNDS_ABOVE_BACKLOG).toNanos();
        return Duration.ofNanos(Math.clamp(excessNanos, 0, LONGEST_ROUND_GAP.toNanos()));
    }

    /** The least time between two entries of a group that has more than one writer. */
    public Duration gap() {
        long delayNanos = schedulingDelay.get().toNanos();
        return delayNanos > BUSY_ABOVE.toNanos()
                ? Duration.ofNanos(Math.min(LONGEST_GAP.toNanos(), GAP_OVER_DELAY * delayNanos))
                : Duration.ZERO;
    }

    /** How long a lone command waits for company, given the slow sync that its entry will wait for two or three times. */
    public static Duration linger(Duration slowSync) {
        return Duration.ofNanos(Math.min(LONGEST_LINGER.toNanos(), slowSync.toNanos() / SYNC_OVER_LINGER));
    }

    /** Whether the spare follower may be sent its entries in batches. See {@link AppenderScheduler}. */
    boolean batchesForFollowers() {
        return gap().isPositive() || backlog.get().compareTo(BUSY_ABOVE_BACKLOG) > 0;
    }
}
