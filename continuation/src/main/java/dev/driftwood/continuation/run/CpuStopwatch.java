package dev.driftwood.continuation.run;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The CPU time that a thread has used since it started this. Any thread may ask.
 *
 * <p>A thread reads its own CPU time from another clock than others read it from, and whatever shifts a process's time may shift
 * only one of them. No thread computes faster than time passes, so a step that says otherwise counts for nothing.
 */
public final class CpuStopwatch {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Some kernels count CPU time in whole ticks. */
    private static final Duration COARSEST_TICK = Duration.ofMillis(20);

    private final Thread thread = Thread.currentThread();
    private final LongSupplier cpuClock;
    private final LongSupplier nanoTime;
    private Reading own;
    private Reading ofOthers;

    private record Reading(long cpuNanos, long notBeforeNanos, long usedNanos) {}

    CpuStopwatch(LongSupplier cpuClock, LongSupplier nanoTime) {
        this.cpuClock = cpuClock;
        this.nanoTime = nanoTime;
        long now = nanoTime.getAsLong();
        own = ofOthers = new Reading(cpuClock.getAsLong(), now, 0);
    }

    /** @param nanoTime a monotonic clock */
    public static CpuStopwatch start(LongSupplier nanoTime) {
        long id = Thread.currentThread().threadId();
        return new CpuStopwatch(() -> THREADS.getThreadCpuTime(id), nanoTime);
    }

    public synchronized long usedNanos() {
        if (Thread.currentThread().equals(thread)) {
            own = after(own);
            return own.usedNanos;
        }
        ofOthers = after(ofOthers);
        return ofOthers.usedNanos;
    }

    private Reading after(Reading last) {
        long before = nanoTime.getAsLong();
        long cpuNanos = cpuClock.getAsLong();
        // The monotonic clock runs slow while the date is being corrected.
        long possible = 2 * (nanoTime.getAsLong() - last.notBeforeNanos) + COARSEST_TICK.toNanos();
        long step = cpuNanos - last.cpuNanos;
        return new Reading(cpuNanos, before, last.usedNanos + (step >= 0 && step <= possible ? step : 0));
    }
}
