package dev.driftwood.net.transport;

import dev.driftwood.base.DecayingMean;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** The mean of the waits of the last few tenths of a second. Any thread may add, and one at a time may read. */
final class RecentWaitMean {
    private static final Duration HALF_LIFE = Duration.ofMillis(100);

    /** A process that was paused is not that much more loaded. */
    static final long LONGEST_NANOS = Duration.ofMillis(500).toNanos();

    /** Always counted among the waits, at zero, so that a few slow messages on an idle node mean little. */
    private static final int PRIOR_MESSAGES = 4;

    private final LongAdder newNanos = new LongAdder();
    private final LongAdder newCount = new LongAdder();
    private final DecayingMean mean = new DecayingMean(HALF_LIFE, PRIOR_MESSAGES, 0);
    private long readAt;

    void add(long waitedNanos) {
        newNanos.add(Math.min(waitedNanos, LONGEST_NANOS));
        newCount.increment();
    }

    /** New waits are taken to have come halfway since the last reading, so those of long ago fade too. */
    long meanAfter(long elapsedNanos) {
        long count = newCount.sumThenReset();
        if (count > 0) {
            mean.add((double) newNanos.sumThenReset() / (double) count, (double) count, readAt + elapsedNanos / 2);
        }
        readAt += elapsedNanos;
        return (long) mean.valueAt(readAt);
    }
}
