package dev.driftwood.wasm;

/** The budget or the kernel has no more memory for this run. It is not the function's fault. */
public final class MemoryRefused extends RuntimeException {
    public MemoryRefused() {
        super("out of memory for functions", null, false, false);
    }
}
