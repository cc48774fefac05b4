package dev.driftwood.continuation.engine;

/** One instance of a module, used by one thread at a time. Its whole state is its memory and its globals. */
public interface Guest {
    /** Counted, not left to the thread's stack, so that whether a recursion fits never depends on the JIT. */
    int MAX_CALL_DEPTH = 50_000;

    /** The exports that the platform calls. */
    enum Entry {
        START("_start"),
        START_UNWIND("asyncify_start_unwind"),
        STOP_UNWIND("asyncify_stop_unwind"),
        START_REWIND("asyncify_start_rewind"),
        STOP_REWIND("asyncify_stop_rewind");

        private final String export;

        Entry(String export) {
            this.export = export;
        }

        public String export() {
            return export;
        }
    }

    /**
     * Runs an export, perhaps from within a host call. Whatever the host throws passes through unchanged.
     *
     * @throws Trap if the guest does what WebAssembly forbids, or has been stopped
     */
    void call(Entry entry, long... arguments);

    /** From now on, an access at or beyond this address traps. It is never less than the module's first size. */
    void setAccessibleBytes(long bytes);

    /** The raw bits of every global, in order. */
    long[] globals();

    void setGlobals(long[] values);

    /** While set, running code soon traps with {@link Trap.Cause#STOPPED}. Any thread may call this. */
    void setStopped(boolean stopped);

    /** For the host, which must poll for a guest that does nothing but call it. */
    boolean isStopped();
}
