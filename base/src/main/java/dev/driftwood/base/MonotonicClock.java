package dev.driftwood.base;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Time that never goes back, and that keeps running while the process is paused. A test passes in one that it moves itself. */
public interface MonotonicClock {
    MonotonicClock SYSTEM = new MonotonicClock() {
        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        public void sleep(Duration time) throws InterruptedException {
            Thread.sleep(time);
        }
    };

    /** Only differences between two readings mean anything. */
    long nanos();

    void sleep(Duration time) throws InterruptedException;

    /** Sleeps for that time, or until the future is done in any way. */
    default void sleepUntilDone(CompletableFuture<?> future, Duration time) throws InterruptedException {
        try {
            future.get(time.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // The caller asks the future.
        }
    }
}
