package dev.driftwood.wasm.engine;

/** All that a guest can reach outside its memory. */
public interface GuestImports {
    int WASM_PAGE_BYTES = 64 << 10;

    /** So much of a stack is its thread's own, like that of any other thread. */
    int FREE_STACK_BYTES = 256 << 10;

    /** Calls an import. The result is ignored if the import has none. */
    long call(int importIndex, long[] arguments);

    /** {@code memory.size}. */
    int memoryPages();

    /** {@code memory.grow}: the size before, or -1. The count is unsigned. */
    int growMemory(int pages);

    /** The running functions are about to keep this much on the JVM's heap, in all. It throws if they may not. */
    void reserveFrames(long bytes);

    /** The same for their thread's stack, once they need more of it than {@link #FREE_STACK_BYTES}. */
    default void reserveThreadStack(long bytes) {}
}
