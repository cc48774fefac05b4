package dev.driftwood.continuation.memory;

import static dev.driftwood.continuation.memory.AnonymousMapping.KERNEL_PAGE_BYTES;

/** The stack of a guest thread, whose pages would stay resident after a deep recursion for as long as the thread lives. */
public final class ThreadStack {
    /** Left alone below the caller, for the call itself and for a signal's handler. */
    private static final long KEPT_BYTES = 128 << 10;

    /** What may have been touched beyond the reservation. It is less than a guest thread keeps spare. */
    private static final long OVERSHOOT_BYTES = 4 << 20;

    private ThreadStack() {}

    /**
     * Gives back what guest code has used of the calling thread's stack.
     *
     * @param pointer where the stack is now, which is about where it was when that code was entered
     */
    public static void release(long pointer, long reservedBytes) {
        long end = (pointer - KEPT_BYTES) & -KERNEL_PAGE_BYTES;
        long start = (end - reservedBytes - OVERSHOOT_BYTES) & -KERNEL_PAGE_BYTES;
        AnonymousMapping.releaseAt(start, end - start);
    }
}
