package dev.driftwood.replication.ratis;

import dev.driftwood.net.transport.SchedulingDelayMonitor;
import dev.driftwood.replication.ratis.patches.AppenderScheduler;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * How long this node's groups put off work so as to do it in fewer, larger steps. An entry costs about as much with
 * twenty commands as with one, but waiting for company is only a loss while nothing else waits. So this follows the
 * signal that admission uses for a node's own work.
 *
 * @param schedulingDelay how long messages have lately waited for a thread, as {@link SchedulingDelayMonitor} measures it
 */
public record BatchingPolicy(Supplier<Duration> schedulingDelay) {
    private static final int GAP_OVER_DELAY = 64;
    private static final int SYNC_OVER_LINGER = 4;
    private static final Duration LONGEST_LINGER = Duration.ofMillis(250);
    private static final Duration LONGEST_GAP = Duration.ofMillis(75);

    /** Waking a thread on an idle core takes less than this. */
    private static final Duration BUSY_ABOVE = Duration.ofNanos(250_000);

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

    /** Whether followers may be sent their entries, and told of commits, in batches. See {@link AppenderScheduler}. */
    boolean batchesForFollowers() {
        return gap().isPositive();
    }
}
