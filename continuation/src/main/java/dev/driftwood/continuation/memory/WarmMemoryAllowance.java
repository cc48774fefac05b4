package dev.driftwood.continuation.memory;

/**
 * Bounds what all slots together keep resident beyond their least warm parts. A slot holds its part even while it is lent, since
 * a run pays only for the memory that it uses itself. Thread-safe.
 */
public final class WarmMemoryAllowance {
    /** What a large picture or a few frames of video need. */
    private static final long MAX_BYTES_OF_ONE = 64 << 20;

    private static final int LEAST_SHARERS = 3;

    private final long capacityBytes;
    private long usedBytes;

    public WarmMemoryAllowance(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    long mostForOne() {
        return Math.min(MAX_BYTES_OF_ONE, capacityBytes / LEAST_SHARERS);
    }

    /** Takes back what a slot held, and returns as much of what it wants as there is. */
    synchronized long exchange(long held, long wanted) {
        long granted = Math.min(wanted, capacityBytes - usedBytes + held);
        usedBytes += granted - held;
        return granted;
    }
}
