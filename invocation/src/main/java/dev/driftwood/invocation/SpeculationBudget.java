package dev.driftwood.invocation;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An account of CPU time for the runs that a gateway starts on speculation. Starting a function before it is accepted saves
 * a commit if the invocation is new, and wastes a run if the send turns out to repeat another. What is saved may be spent
 * on hedges, which so add no more than a few percent to the load. Thread-safe.
 */
final class SpeculationBudget {
    private static final Duration COMMIT_CPU = Duration.ofMillis(2);

    /** The account remembers no more than this, either way, so that it follows the traffic. */
    private static final long BOUND_NANOS = Duration.ofMillis(400).toNanos();

    private final AtomicLong savedNanos = new AtomicLong();

    boolean mayStartEarly() {
        return savedNanos.get() >= 0;
    }

    /** A hedge never overdraws the account, so it cannot put an end to early starts. */
    boolean tryHedge(Duration cpu) {
        long cost = cpu.plus(COMMIT_CPU).toNanos();
        return savedNanos.getAndUpdate(saved -> saved >= cost ? saved - cost : saved) >= cost;
    }

    /** A node that is refusing calls has nothing to spare for hedges, whichever resource is short. */
    void sawOverload() {
        savedNanos.updateAndGet(saved -> Math.min(saved, 0));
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
