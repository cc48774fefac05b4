package dev.driftwood.node.config;

import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.store.file.BufferPool;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;

/**
 * Makes each {@link MemoryShare} as large as it can be while all of them, full at once, still fit: on the heap that this JVM
 * really has, and off it in what the heap leaves of the node's memory.
 *
 * <pre>
 * |---------------------- heap ---------------------|--------------------- off the heap ---------------------|
 * | unbudgeted | logs | budgets | collector's room  | the JVM itself | idle sandboxes | budgets | compilers  |
 * </pre>
 */
public record MemoryPlan(long totalBytes, long heapBytes) {
    /** What jvm.options gives the heap. */
    static final int USUAL_HEAP_PERCENT = 33;

    /** Classes' data, the map, and tables of bounded length. */
    private static final long UNBUDGETED_HEAP_BYTES = 20 << 20;

    /** Even the smallest node has a dozen logs or two. */
    private static final long LEAST_LOG_BYTES = 20 << 20;

    /** Logs get more only above 2 GiB, since a node of that size has just enough for the largest function. */
    private static final int HEAP_OVER_LOGS = 34;

    /** A collector that has no room runs all the time, and finds no place for a large array. */
    private static final double BUDGETED_SHARE_OF_HEAP = 0.8;

    /** Compiled code and the compilers, class metadata, threads' stacks, libraries, and what allocators keep in hand. */
    private static final long JVM_BYTES = 240 << 20;

    /** With less, the lane for consensus could not take the largest entry. */
    private static final long LEAST_PART_BYTES = 160 << 10;

    public MemoryPlan {
        if (partBytes(totalBytes, heapBytes) < LEAST_PART_BYTES) {
            throw new IllegalArgumentException(("a heap of %dm in %dm leaves the budgets too little room. Start the"
                            + " node with `driftwood node`, or give its JVM -Xmx%dm")
                    .formatted(heapBytes >> 20, totalBytes >> 20, usualHeapBytes(totalBytes) >> 20));
        }
    }

    static long usualHeapBytes(long totalBytes) {
        return totalBytes / 100 * USUAL_HEAP_PERCENT;
    }

    public long bytesFor(MemoryShare share) {
        return share.parts * partBytes(totalBytes, heapBytes);
    }

    /** What all of the node's Raft logs may hold on the heap. */
    public long logBytes() {
        return logBytes(heapBytes);
    }

    /** What the budgets leave off the heap, since it is usually the heap that limits them. It may be nothing. */
    public long compilerBytes() {
        double budgets = (double) partBytes(totalBytes, heapBytes) * parts(share -> share.mostOffHeap);
        return offHeapBytes(totalBytes, heapBytes) - (long) budgets;
    }

    /** The store reads objects into what the compilers are not using, and into a little of the JVM's own share. */
    public long bufferPoolBytes() {
        return BufferPool.LEAST_BYTES + compilerBytes();
    }

    private static long logBytes(long heapBytes) {
        return Math.max(LEAST_LOG_BYTES, heapBytes / HEAP_OVER_LOGS);
    }

    private static long offHeapBytes(long totalBytes, long heapBytes) {
        return totalBytes - heapBytes - JVM_BYTES - heapBytes / FunctionRuntime.HEAP_OVER_IDLE_SANDBOXES;
    }

    private static long partBytes(long totalBytes, long heapBytes) {
        double onHeap = BUDGETED_SHARE_OF_HEAP * (double) (heapBytes - UNBUDGETED_HEAP_BYTES - logBytes(heapBytes));
        long offHeap = offHeapBytes(totalBytes, heapBytes);
        return (long) Math.min(
                onHeap / parts(share -> share.mostOnHeap), (double) offHeap / parts(share -> share.mostOffHeap));
    }

    private static double parts(ToDoubleFunction<MemoryShare> counted) {
        return Arrays.stream(MemoryShare.values())
                .mapToDouble(share -> share.parts * counted.applyAsDouble(share))
                .sum();
    }
}
