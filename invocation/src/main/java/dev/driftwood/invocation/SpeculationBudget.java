package dev.driftwood.invocation;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An account of CPU time for a gateway's hedges. Each new call pays a little in, so they add no more than a few percent to the load.
 * Thread-safe.
 */
final class SpeculationBudget {
    private static final Duration COMMIT_CPU = Duration.ofMillis(2);

    /** The account remembers no more than this, so that it follows the traffic. */
    private static final long BOUND_NANOS = Duration.ofMillis(400).toNanos();

    private final AtomicLong savedNanos = new AtomicLong();

    boolean canAfford(Duration cpu) {
        return savedNanos.get() >= cpu.plus(COMMIT_CPU).toNanos();
    }

    boolean tryHedge(Duration cpu) {
        long cost = cpu.plus(COMMIT_CPU).toNanos();
        return savedNanos.getAndUpdate(saved -> saved >= cost ? saved - cost : saved) >= cost;
    }

    /** A node that is refusing calls has nothing to spare for hedges, whichever resource is short. */
    void sawOverload() {
        savedNanos.set(0);
    }

    void sawNew() {
        savedNanos.updateAndGet(saved -> Math.min(saved + COMMIT_CPU.toNanos(), BOUND_NANOS));
    }
}
