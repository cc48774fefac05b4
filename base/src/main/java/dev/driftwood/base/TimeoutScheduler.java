package dev.driftwood.base;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Timed waits that cost nothing unless their time runs out. When a virtual thread waits with a timeout, the JDK wakes
 * its timer's thread twice: to set the alarm, and to take it back. This timer's thread is woken only for an alarm that
 * is due before all the others, and one that does nothing is always due soon.
 */
public final class TimeoutScheduler {
    /** Waits that are longer than this are the free ones. */
    private static final Duration HORIZON = Duration.ofMillis(800);

    private static final ScheduledThreadPoolExecutor TIMER = startTimer();

    private TimeoutScheduler() {}

    /** Returns whether the future is done, however it ended. */
    public static boolean await(CompletableFuture<?> future, Deadline deadline) throws InterruptedException {
        if (future.isDone() || deadline.hasPassed()) {
            return future.isDone();
        }
        var woken = new CountDownLatch(1);
        var _ = future.whenComplete((_, _) -> woken.countDown());
        var alarm = TIMER.schedule(woken::countDown, deadline.remainingNanos(), NANOSECONDS);
        try {
            woken.await();
        } finally {
            alarm.cancel(false);
        }
        return future.isDone();
    }

    /**
     * Returns whether the condition came true before the deadline or an interrupt.
     *
     * @param nextChange completes after anything that may have made it true, and is then replaced
     */
    public static boolean awaitUntil(
            BooleanSupplier condition, Supplier<CompletableFuture<?>> nextChange, Deadline deadline) {
        try {
            var change = nextChange.get();
            while (!condition.getAsBoolean() && !deadline.hasPassed() && await(change, deadline)) {
                change = nextChange.get();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return condition.getAsBoolean();
    }

    private static ScheduledThreadPoolExecutor startTimer() {
        var timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name("alarms").factory());
        timer.setRemoveOnCancelPolicy(true);
        var _ = timer.scheduleWithFixedDelay(() -> {}, HORIZON.toNanos(), HORIZON.toNanos(), NANOSECONDS);
        return timer;
    }
}
