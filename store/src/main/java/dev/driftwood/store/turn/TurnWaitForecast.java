package dev.driftwood.store.turn;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.commit.KeyTurn;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * How long a caller will wait for one key's turn: its place, times the usual time from one version to the next. A turn that is
 * given back costs little and says nothing, since its holder will return. Not thread-safe.
 */
final class TurnWaitForecast {
    /** The pace is the mean of about so many commits. Until then it is taken to be that of a cold node. */
    private static final int COMMITS_IN_THE_PACE = 4;

    private static final Duration FIRST_PACE = Duration.ofMillis(500);

    /** On nodes that lag, most waiters are between two requests at any moment, and they must count all the same. */
    private static final Duration WAITER_MEMORY = Duration.ofSeconds(2);

    private final MonotonicClock clock;
    private final NavigableMap<Long, Deadline> waitersByRank = new TreeMap<>();
    private long paceNanos = FIRST_PACE.toNanos();
    private long lastVersion = -1;
    private long lastVersionAt;

    TurnWaitForecast(MonotonicClock clock) {
        this.clock = clock;
    }

    void noteWaiting(long rank) {
        waitersByRank.put(rank, Deadline.after(clock, WAITER_MEMORY));
    }

    void noteServed(long rank, LongSupplier versionNow) {
        if (waitersByRank.remove(rank) == null && waitersByRank.isEmpty()) {
            // The key may have been idle.
            lastVersion = -1;
            return;
        }
        long version = versionNow.getAsLong();
        if (version != lastVersion) {
            long took = Math.min(clock.nanos() - lastVersionAt, KeyTurn.LONGEST_LEASE.toNanos());
            paceNanos += lastVersion < 0 ? 0 : (took - paceNanos) / COMMITS_IN_THE_PACE;
            lastVersion = version;
            lastVersionAt = clock.nanos();
            forgetWhoHaveLeft();
        }
    }

    /**
     * For one who is waiting. Those ahead may need several turns each, which the pace does not show. But a queue that is not
     * shrinking takes as long as its head has waited.
     */
    Duration waitOf(long rank) {
        forgetWhoHaveLeft();
        long byPace = paceNanos * waitersByRank.headMap(rank, true).size();
        long head = waitersByRank.isEmpty() ? rank : waitersByRank.firstKey();
        return Duration.ofNanos(Math.max(byPace, KeyTurn.timeBetween(head, rank).toNanos()));
    }

    private void forgetWhoHaveLeft() {
        waitersByRank.values().removeIf(Deadline::hasPassed);
    }
}
