package dev.driftwood.store.catalog;

import java.time.Duration;

/** The monotonic clock by which leases run out. It must keep running while the process is paused. */
interface LeaseClock {
    LeaseClock SYSTEM = new LeaseClock() {
        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        public void sleep(Duration time) throws InterruptedException {
            Thread.sleep(time);
        }
    };

    long nanos();

    void sleep(Duration time) throws InterruptedException;
}
