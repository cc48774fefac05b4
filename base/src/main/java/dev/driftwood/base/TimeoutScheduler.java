package dev.driftwood.base;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Delayed;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Timed waits that cost nothing unless their time runs out. When a virtual thread waits with a timeout, the JDK wakes
 * its timer's thread twice: to set the alarm, and to take it back. Here whoever sets or cancels an alarm moves a {@link KernelTimer}
 * itself. That takes no lock, since the scheduler of virtual threads does it too.
 */
public final class TimeoutScheduler {
    /** Differences between times must not overflow. */
    private static final long LONGEST_NANOS = Long.MAX_VALUE / 4;

    /** A cancelled alarm that is further off is left on the timer, since a nearer one will usually replace it in time. */
    private static final long WORTH_UNSETTING_NANOS = Duration.ofMillis(100).toNanos();

    private static final KernelTimer TIMER = new KernelTimer();
    private static final AtomicLong LAST_NUMBER = new AtomicLong();
    private static final ConcurrentSkipListMap<Alarm, Boolean> ALARMS = new ConcurrentSkipListMap<>();

    static {
        Thread.ofPlatform().daemon().name("alarms").start(TimeoutScheduler::runAlarms);
    }

    private static final class Alarm extends FutureTask<Boolean> implements ScheduledFuture<Boolean> {
        private final long number = LAST_NUMBER.incrementAndGet();
        private final Deadline due;

        Alarm(Runnable task, Deadline due) {
            super(task, true);
            this.due = due;
        }

        @Override
        public boolean cancel(boolean mayInterrupt) {
            boolean isCancelled = super.cancel(false);
            if (isCancelled
                    && ALARMS.remove(this) != null
                    && due.remainingNanos() < WORTH_UNSETTING_NANOS
                    && ALARMS.lowerKey(this) == null) {
                setTimer();
            }
            return isCancelled;
        }

        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(due.remaining());
        }

        @Override
        public int compareTo(Delayed other) {
            var alarm = (Alarm) other;
            long later = due.nanoTime() - alarm.due.nanoTime();
            return Long.signum(later == 0 ? number - alarm.number : later);
        }
    }

    private TimeoutScheduler() {}

    /** The task runs on the one thread of all alarms, so it must only wake another. */
    public static ScheduledFuture<?> schedule(Runnable task, long afterNanos) {
        var alarm = new Alarm(task, Deadline.after(Duration.ofNanos(Math.min(afterNanos, LONGEST_NANOS))));
        ALARMS.put(alarm, true);
        if (alarm.equals(first())) {
            setTimer();
        }
        return alarm;
    }

    /** Returns whether the future is done, however it ended. */
    public static boolean await(CompletableFuture<?> future, Deadline deadline) throws InterruptedException {
        if (future.isDone() || deadline.hasPassed()) {
            return future.isDone();
        }
        var woken = new CountDownLatch(1);
        var _ = future.whenComplete((_, _) -> woken.countDown());
        var alarm = schedule(woken::countDown, deadline.remainingNanos());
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

    private static void runAlarms() {
        while (true) {
            for (Alarm alarm = first(); alarm != null && alarm.due.hasPassed(); alarm = first()) {
                ALARMS.remove(alarm);
                alarm.run();
            }
            setTimer();
            TIMER.await();
        }
    }

    /** Threads race to set it. Each looks again afterwards, so the last leaves it no later than the first alarm. */
    private static void setTimer() {
        Alarm first;
        do {
            first = first();
            TIMER.expireAfter(first == null ? LONGEST_NANOS : first.due.remainingNanos());
        } while (!Objects.equals(first, first()));
    }

    private static @Nullable Alarm first() {
        var entry = ALARMS.firstEntry();
        return entry == null ? null : entry.getKey();
    }
}
