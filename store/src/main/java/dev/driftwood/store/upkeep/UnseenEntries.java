package dev.driftwood.store.upkeep;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;

/**
 * Whether a replica's walk has fallen behind its log, so that nobody knows which files it lacks. A starved node does not walk at all.
 * Thread-safe.
 *
 * <p>A busy replica always has some entries that are too new to have been looked at. So each question makes the entries of that moment
 * due for the next.
 */
final class UnseenEntries {
    /** It is longer than a walk rests after news, and shorter than the time between two reports of a node. */
    private static final Duration GRACE = Duration.ofMillis(900);

    private final MonotonicClock clock;
    private long seenIndex = -1;
    private long dueIndex = -1;
    private Deadline due;

    UnseenEntries(MonotonicClock clock) {
        this.clock = clock;
        due = Deadline.after(clock, GRACE);
    }

    synchronized void noteSeenUpTo(long index) {
        seenIndex = index;
    }

    synchronized boolean areOverdue(long appliedIndex) {
        // The index goes back if the replica is replaced.
        if (seenIndex >= Math.min(dueIndex, appliedIndex)) {
            dueIndex = appliedIndex;
            due = Deadline.after(clock, GRACE);
        }
        return due.hasPassed();
    }
}
