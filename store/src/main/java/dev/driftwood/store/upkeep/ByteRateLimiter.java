package dev.driftwood.store.upkeep;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Holds all its callers together to a number of bytes a second. Idle time earns no burst. */
public final class ByteRateLimiter {
    private final LongSupplier bytesPerSecond;
    private long freeAt = System.nanoTime();

    public ByteRateLimiter(LongSupplier bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    void take(long bytes) throws InterruptedException {
        Thread.sleep(reserve(bytes, System.nanoTime()));
    }

    /** Returns how long the caller must wait for its turn. */
    public synchronized Duration reserve(long bytes, long now) {
        long wait = Math.max(0, freeAt - now);
        freeAt = now + wait + (long) (bytes * 1e9 / bytesPerSecond.getAsLong());
        return Duration.ofNanos(wait);
    }
}
