package dev.driftwood.cluster.transport;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * How long a message that has arrived waits for a thread, here or at the nodes that this one calls. Thread-safe.
 *
 * <p>That wait grows only when a node's own work fills its cores. A dead peer, an election or a slow disk makes calls
 * slow too, but adds nothing to it, so they are not mistaken for overload. Replies carry the wait that their request
 * had, so a peer counts by as much as this node uses it.
 */
public final class Lag {
    private static final double HALF_LIFE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long FOLD_NANOS = Duration.ofMillis(10).toNanos();

    /** A process that was paused is not that much more loaded. */
    private static final long LONGEST_NANOS = Duration.ofMillis(500).toNanos();

    /** Always counted among the waits, at zero, so that a few slow messages on an idle node mean little. */
    private static final int PRIOR_MESSAGES = 4;

    private final Mean here = new Mean();
    private final Mean atPeers = new Mean();
    private long foldedAt = System.nanoTime();

    void waitedHere(long nanos) {
        here.add(nanos);
    }

    /** Also for a request that waited here, because the peer could not keep up with those before it. */
    public void waitedAtPeer(long nanos) {
        atPeers.add(nanos);
    }

    /** The mean of the last few tenths of a second, here or at peers, whichever is longer. */
    public synchronized Duration recent() {
        long now = System.nanoTime();
        if (now - foldedAt >= FOLD_NANOS) {
            double kept = Math.pow(0.5, (double) (now - foldedAt) / HALF_LIFE_NANOS);
            here.fold(kept);
            atPeers.fold(kept);
            foldedAt = now;
        }
        return Duration.ofNanos(Math.max(here.nanos(), atPeers.nanos()));
    }

    private static final class Mean {
        private final LongAdder newNanos = new LongAdder();
        private final LongAdder newCount = new LongAdder();
        private double nanos;
        private double count;

        void add(long waitedNanos) {
            newNanos.add(Math.min(waitedNanos, LONGEST_NANOS));
            newCount.increment();
        }

        /** New waits are taken to have come halfway since the last fold, so those of long ago fade too. */
        void fold(double kept) {
            nanos = nanos * kept + (double) newNanos.sumThenReset() * Math.sqrt(kept);
            count = count * kept + (double) newCount.sumThenReset() * Math.sqrt(kept);
        }

        long nanos() {
            return (long) (nanos / (count + PRIOR_MESSAGES));
        }
    }
}
