package dev.driftwood.invocation.simulation;

import java.time.Duration;
import java.util.Arrays;

/** A node's cores, which serve turns in the order of their arrival. */
final class SimulatedCores {
    static final int COUNT = 2;

    private final Timeline time;

    /** Sorted. */
    private final long[] freeAt = new long[COUNT];

    SimulatedCores(Timeline time) {
        this.time = time;
    }

    /** Waits for a core, and then holds it for so long. */
    void spend(Duration cpu) {
        Duration untilDone = waitForOne().plus(cpu);
        freeAt[0] = time.nanos() + untilDone.toNanos();
        Arrays.sort(freeAt);
        time.sleep(untilDone);
    }

    Duration waitForOne() {
        return Duration.ofNanos(Math.max(0, freeAt[0] - time.nanos()));
    }
}
