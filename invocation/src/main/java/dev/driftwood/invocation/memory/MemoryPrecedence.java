package dev.driftwood.invocation.memory;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Serves the calls that have lacked memory the oldest first. A call takes its memory bit by bit, so it keeps its place between
 * two requests. Otherwise what came free would be spread over all of them, and none would ever have enough. Thread-safe.
 */
final class MemoryPrecedence {
    /** A call that has not asked for so long may have all that it needs. */
    private static final Duration PLACE_KEPT = Duration.ofMillis(500);

    private final MonotonicClock clock;
    private final ConcurrentNavigableMap<GuestMemoryLease, Deadline> places =
            new ConcurrentSkipListMap<>(GuestMemoryLease.BY_AGE);

    MemoryPrecedence(MonotonicClock clock) {
        this.clock = clock;
    }

    void noteAsking(GuestMemoryLease call) {
        places.put(call, Deadline.after(clock, PLACE_KEPT));
    }

    boolean isBehindAnother(GuestMemoryLease call) {
        var older = places.headMap(call);
        older.entrySet()
                .removeIf(
                        place -> place.getValue().hasPassed() || place.getKey().isCancelled());
        return !older.isEmpty();
    }

    void forget(GuestMemoryLease call) {
        places.remove(call);
    }
}
