package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.ratis.patches.AppenderScheduler;
import java.time.Duration;

/**
 * Whether a peer keeps up with its leader. In a busy group it always lacks some entries, so what counts is how long it takes to
 * get those that were committed at some moment. One that was late stays behind until it has been in time once. Thread-safe.
 */
public final class FollowerPace {
    /** Longer than {@link AppenderScheduler} ever keeps entries back. */
    public static final Duration ALLOWED_DELAY = Duration.ofSeconds(5);

    private long goal;
    private boolean hasReachedGoal;
    private boolean wasLate;
    private Deadline due = Deadline.after(Duration.ZERO);

    /** A new leader knows nothing of its peer, which is therefore behind until it is known to hold that entry. */
    public FollowerPace(long firstGoal) {
        goal = firstGoal;
    }

    public synchronized void note(long held, long committed) {
        if (held < goal) {
            hasReachedGoal = false;
            return;
        }
        wasLate = held < committed && !hasReachedGoal && due.hasPassed();
        hasReachedGoal = held >= committed;
        goal = committed;
        due = Deadline.after(ALLOWED_DELAY);
    }

    /** A peer that comes back has not caught up merely by answering. */
    public synchronized void noteSilence() {
        wasLate = true;
    }

    public synchronized boolean isBehind() {
        return wasLate || (!hasReachedGoal && due.hasPassed());
    }
}
