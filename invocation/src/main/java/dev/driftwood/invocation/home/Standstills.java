package dev.driftwood.invocation.home;

import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * For how long a send that this node reads now may have waited unread, because the whole process stood still. Thread-safe.
 *
 * <p>A socket does not say when its bytes came. So a standstill counts against all that is read until the node has run for long enough
 * to have emptied its sockets.
 */
public final class Standstills {
    static final Duration TIME_TO_READ_WHAT_WAITED = Duration.ofSeconds(10);

    /** A tick that is less late is put down to busy cores. */
    private static final Duration SHORTEST = Duration.ofSeconds(2);

    /** @param afterRunning for how long the node had run by then */
    private record Standstill(Duration length, Duration afterRunning) {}

    private final MonotonicClock clock;
    private final Deque<Standstill> recent = new ArrayDeque<>();
    private Duration running = Duration.ZERO;
    private volatile Reading last = new Reading(false, 0, Duration.ZERO);

    private record Reading(boolean isTicking, long at, Duration stood) {}

    Standstills(MonotonicClock clock) {
        this.clock = clock;
    }

    /** Call it a few times a second. */
    public synchronized void tick() {
        long now = clock.nanos();
        Duration gap = gapSince(last, now);
        if (gap.compareTo(SHORTEST) >= 0) {
            recent.addLast(new Standstill(gap, running));
        } else {
            running = running.plus(gap);
        }
        recent.removeIf(old -> running.minus(old.afterRunning()).compareTo(TIME_TO_READ_WHAT_WAITED) >= 0);
        last = new Reading(true, now, recent.stream().map(Standstill::length).reduce(Duration.ZERO, Duration::plus));
    }

    /** It includes a standstill that has just ended, and that no tick has noticed yet. */
    Duration longestWait() {
        Reading reading = last;
        return reading.stood().plus(gapSince(reading, clock.nanos()));
    }

    private static Duration gapSince(Reading reading, long now) {
        return reading.isTicking() ? Duration.ofNanos(now - reading.at()) : Duration.ZERO;
    }
}
