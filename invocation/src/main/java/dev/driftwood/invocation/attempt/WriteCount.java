package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Step;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a {@link DryRun} has seen of a function's writes, and when it should stop looking. A function that turns to other work has few
 * writes for its time, and is not followed there. That is judged by the work and not by the clock, or overload would make every call
 * look short.
 */
final class WriteCount implements Workers {
    private static final Duration MOST_CPU = Duration.ofMillis(250);
    private static final long MOST_READ_BYTES = 1 << 20;

    /** One that goes on for longer without a write may be waiting for a lock. */
    private static final int MOST_EFFECTS_BETWEEN_WRITES = 32;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final WriteOverlay overlay;
    private final Workers workers;
    private final LongSupplier nanoTime;
    private final long endsAt;
    private volatile BooleanSupplier hasComputedEnough = () -> false;
    private long cpuLeftNanos = MOST_CPU.toNanos();
    private int writes;
    private int effectsSinceWrite;
    private boolean isComplete;

    /** @param timeBeyondSeveral after this it stops, once it is sure that the call is a long one */
    WriteCount(WriteOverlay overlay, Workers workers, Duration timeBeyondSeveral, LongSupplier nanoTime) {
        this.overlay = overlay;
        this.workers = workers;
        this.nanoTime = nanoTime;
        endsAt = nanoTime.getAsLong() + timeBeyondSeveral.toNanos();
    }

    WriteOverlay overlay() {
        return overlay;
    }

    /** Present if the function has ended, or has turned to other work after no more than several writes. */
    OptionalInt ifKnown() {
        boolean isKnown = isComplete || (overlay.writes() <= WriteBudget.SEVERAL && hasTurnedToOtherWork());
        return isKnown ? OptionalInt.of(overlay.writes()) : OptionalInt.empty();
    }

    /** One that could not be followed at all, as for lack of memory, is given the benefit of the doubt. */
    int orGuess() {
        return isComplete || overlay.writes() <= WriteBudget.SEVERAL
                ? overlay.writes()
                : WriteBudget.guessBeyond(overlay.writes());
    }

    void complete() {
        isComplete = true;
    }

    boolean stopsAfterEffect() {
        effectsSinceWrite = overlay.writes() > writes ? 0 : effectsSinceWrite + 1;
        writes = overlay.writes();
        return hasTurnedToOtherWork() || (writes > WriteBudget.SEVERAL && nanoTime.getAsLong() - endsAt >= 0);
    }

    boolean hasTurnedToOtherWork() {
        return effectsSinceWrite > MOST_EFFECTS_BETWEEN_WRITES
                || overlay.readBytes() > MOST_READ_BYTES
                || hasComputedEnough.getAsBoolean();
    }

    @Override
    public Step run(Attempt attempt, Supplier<Step> guest) {
        return workers.run(attempt, () -> {
            long thread = Thread.currentThread().threadId();
            long cpuLimit = THREADS.getThreadCpuTime(thread) + cpuLeftNanos;
            long earliestLimitAt = nanoTime.getAsLong() + cpuLeftNanos;
            // A guest asks often, and the clock is much cheaper to read.
            hasComputedEnough =
                    () -> nanoTime.getAsLong() - earliestLimitAt >= 0 && THREADS.getThreadCpuTime(thread) >= cpuLimit;
            Step next = guest.get();
            cpuLeftNanos = cpuLimit - THREADS.getThreadCpuTime(thread);
            hasComputedEnough = () -> cpuLeftNanos <= 0;
            return next;
        });
    }
}
