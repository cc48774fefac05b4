package dev.driftwood.wasm.engine;

/** One instance of a module, used by one thread at a time. Its whole state is its memory and its globals. */
public interface Guest {
    /** Of functions that call others. */
    int MAX_CALL_DEPTH = 50_000;

    /**
     * The most {@link StackFrameCost} of all the running functions. {@link #STACK_BYTES} leaves about 80 bytes for each value, and the
     * JIT's first frames take 48.
     */
    int MAX_STACK_VALUES = 3_200_000;

    /**
     * What guest code may use of its thread's stack, which has 8 MiB more for one frame and for the host. A compiler may keep more
     * values than the function names, so the count does not prove that this is enough. A run that needs more is refused memory.
     */
    int STACK_BYTES = 248 << 20;

    /** The one export that the platform calls. */
    String ENTRY_POINT = "_start";

    /**
     * Runs the entry point. Whatever the host throws passes through unchanged.
     *
     * @throws Trap if the guest does what WebAssembly forbids, or has been stopped
     */
    void run();

    /** From now on, an access at or beyond this address traps. It is never less than the module's first size. */
    void setAccessibleBytes(long bytes);

    /** The raw bits of every global, in order. */
    long[] globals();

    void setGlobals(long[] values);

    /** These two are for a global of the type {@code i32}, and may be used from within a host call. */
    int global(int index);

    void setGlobal(int index, int value);

    /** While set, running code soon traps with {@link Trap.Cause#STOPPED}. Any thread may call this. */
    void setStopped(boolean stopped);

    /** For the host, which must poll for a guest that does nothing but call it. */
    boolean isStopped();
}
