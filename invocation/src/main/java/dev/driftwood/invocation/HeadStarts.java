package dev.driftwood.invocation;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Whether it pays this gateway to start functions before they are accepted. That saves a commit for a new invocation,
 * and wastes a run for a send that turns out to repeat another. So it keeps an account of the two. Thread-safe.
 */
final class HeadStarts {
    private static final Duration COMMIT_CPU = Duration.ofMillis(2);

    /** The account remembers no more than this, either way, so that it follows the traffic. */
    private static final long BOUND_NANOS = Duration.ofMillis(400).toNanos();

    private final AtomicLong savedNanos = new AtomicLong();

    boolean pay() {
        return savedNanos.get() >= 0;
    }

    void sawNew() {
        add(COMMIT_CPU.toNanos());
    }

    /** @param cpu what a run of it takes */
    void sawRepeat(Duration cpu) {
        add(-cpu.toNanos());
    }

    private void add(long nanos) {
        savedNanos.updateAndGet(saved -> Math.clamp(saved + nanos, -BOUND_NANOS, BOUND_NANOS));
    }
}
