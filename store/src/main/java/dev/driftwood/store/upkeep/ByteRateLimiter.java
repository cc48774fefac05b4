package dev.driftwood.store.upkeep;

import java.time.Duration;

/** Holds all its callers together to a number of bytes a second. Idle time earns no burst. */
final class ByteRateLimiter {
    private final double nanosPerByte;
    private long freeAt = System.nanoTime();

    ByteRateLimiter(long bytesPerSecond) {
        this.nanosPerByte = (double) Duration.ofSeconds(1).toNanos() / bytesPerSecond;
    }

    void take(long bytes) throws InterruptedException {
        Thread.sleep(reserve(bytes, System.nanoTime()));
    }

    /** Returns how long the caller must wait for its turn. */
    synchronized Duration reserve(long bytes, long now) {
        long wait = Math.max(0, freeAt - now);
        freeAt = now + wait + (long) (bytes * nanosPerByte);
        return Duration.ofNanos(wait);
    }
}
