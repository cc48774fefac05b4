package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Whether a leader's append to one follower is waiting for a disk or a witness. Ratis sends that follower nothing else
 * meanwhile, so {@link BatchedHeartbeats} must. The appender's thread writes it, and any thread reads it.
 */
public final class AppendInFlight {
    /** Ratis has sent it again by then, if it is going to. */
    private static final Duration UNTIL_RESENT = RatisSettings.RESEND_INTERVAL.multipliedBy(3);

    private final MonotonicClock clock;
    private volatile @Nullable Deadline end;
    private volatile boolean hasLeaderStalled;

    public AppendInFlight(MonotonicClock clock) {
        this.clock = clock;
    }

    /** The leader begins to wait, until {@code end} at the latest. */
    void waitUntil(Deadline end) {
        this.end = Deadline.after(clock, end.remaining().plus(UNTIL_RESENT));
    }

    void noteEnded() {
        end = null;
    }

    /** A leader whose own disk has stalled must lose its lead, so no append of its counts as waiting until that disk has recovered. */
    void noteWhetherLeaderStalled(boolean hasStalled) {
        hasLeaderStalled = hasStalled;
    }

    public boolean isWaiting() {
        Deadline until = end;
        return until != null && !until.hasPassed() && !hasLeaderStalled;
    }
}
