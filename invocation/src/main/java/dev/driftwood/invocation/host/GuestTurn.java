package dev.driftwood.invocation.host;

import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.run.CpuStopwatch;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.placement.AttemptTrace;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One stretch of guest code, from its arrival at the {@link WorkerPool} until its next effect. That pool's lock guards it. */
final class GuestTurn {
    private static final Duration FORECAST_SLACK = Duration.ofMillis(2);

    static final Comparator<GuestTurn> BY_DUE = (a, b) -> Long.signum(a.dueAt - b.dueAt);
    static final Comparator<GuestTurn> BY_SLACK = (a, b) -> Long.signum(a.startBy - b.startBy);

    /** A busy node's functions get about two thirds of its cores. */
    private static final double TIME_OVER_CPU = 1.5;

    final TurnLane lane;
    final Attempt attempt;
    final String code;
    final AdmissionFlow flow;
    final long dueAt;
    private final long startBy;
    final long expectedNanos;
    final Supplier<Step> guest;
    final CompletableFuture<Step> next = new CompletableFuture<>();
    long queuedAt;
    boolean wasHeldBack;
    boolean holdsNoMemory;

    /** How many long calls of its function have ended here while it was held back. */
    int endingsSeen;

    long startedAt;
    private volatile @Nullable CpuStopwatch cpu;
    volatile @Nullable Thread thread;

    GuestTurn(TurnLane lane, Attempt attempt, long dueAt, long expectedNanos, Supplier<Step> guest) {
        this.lane = lane;
        this.attempt = attempt;
        code = attempt.journey().code();
        flow = InvocationAdmission.flowOf(attempt.request());
        this.dueAt = dueAt;
        // The bound keeps a long turn behind work that is due at once.
        startBy =
                dueAt - Math.min((long) (TIME_OVER_CPU * (double) expectedNanos), AttemptTrace.DUE_AFTER.toNanos() / 2);
        this.expectedNanos = expectedNanos;
        this.guest = guest;
    }

    /** Whether it has outlasted its slice by computing, and not only because its thread had to wait. */
    boolean overstays(long now) {
        Thread runner = thread;
        return now - startedAt >= WorkerPool.SLICE.toNanos()
                && runner != null
                && runner.getState() == Thread.State.RUNNABLE
                && cpuNanos() > 2 * expectedNanos + FORECAST_SLACK.toNanos();
    }

    /** Runs it on this thread, and hands its step to whoever waits. Returns whether that ended the function. */
    boolean run() {
        cpu = CpuStopwatch.start(attempt.journey().clock()::nanos);
        thread = Thread.currentThread();
        try {
            Step step = guest.get();
            next.complete(step);
            return step instanceof Step.Finished;
        } catch (RuntimeException | Error e) {
            next.completeExceptionally(e);
            return false;
        }
    }

    long cpuNanos() {
        CpuStopwatch started = cpu;
        return started == null ? 0 : started.usedNanos();
    }
}
