package dev.driftwood.base;

import java.time.Duration;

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
}
