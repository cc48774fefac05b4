package dev.driftwood.base.load;

import java.time.Duration;

/**
 * How many bytes may be on their way to a disk at once: what it has been measured to write in the time that is allowed. A
 * disk cannot be told to drop what it was given, and a vote or an ending waits behind all of it. Thread-safe.
 *
 * <p>The credit falls at once when a write is late, and at most doubles with each write that shows room for that.
 */
public final class WriteCredit {
    /** Even a stalled disk must be given something, or its recovery would never show. */
    public static final long LEAST_BYTES = 16 << 10;

    private final long mostBytes;
    private volatile long bytes;

    public WriteCredit(long mostBytes) {
        this.mostBytes = mostBytes;
        this.bytes = mostBytes;
    }

    public long bytes() {
        return bytes;
    }

    /** Says that so many bytes were synced in {@code took}. */
    public synchronized void note(long written, Duration took, Duration allowed) {
        long before = bytes;
        long fitting = (long) ((double) written * (double) allowed.toNanos() / (double) Math.max(1, took.toNanos()));
        long next = took.compareTo(allowed) > 0 ? Math.min(before, fitting) : Math.clamp(fitting, before, 2 * before);
        bytes = Math.clamp(next, LEAST_BYTES, mostBytes);
    }
}
