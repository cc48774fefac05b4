package dev.driftwood.continuation.engine.jvm;

import dev.driftwood.continuation.engine.Guest;
import dev.driftwood.continuation.engine.Host;
import dev.driftwood.continuation.engine.Trap;
import dev.driftwood.continuation.engine.Trap.Cause;
import java.lang.foreign.MemorySegment;

/**
 * What compiled code reaches directly. Endive passes its memory to every function, so everything that must be quick
 * to reach rides on that. Members are public only because {@link Tightening} refers to them from other class loaders.
 */
@SuppressWarnings("StaticAssignmentOfThrowable") // Traps are immutable, and a constant is the least code to throw.
public final class GuestState extends EndiveMemory {
    public static final Trap STOPPED = new Trap(Cause.STOPPED);

    public final long[] globals;
    public volatile boolean stopped;
    int depth;

    GuestState(MemorySegment memory, Host host, int globalCount) {
        super(memory, host);
        globals = new long[globalCount];
    }

    /** A new one, for its stack. The JVM's options keep this out of line, or every access would carry a copy. */
    public static Trap outOfBounds() {
        return new Trap(Cause.OUT_OF_BOUNDS);
    }

    public static void writeGlobal(long value, int index, GuestState state) {
        state.globals[index] = value;
    }

    @Override
    public void poll() {
        if (stopped) {
            throw STOPPED;
        }
    }

    public void enter() {
        poll();
        if (++depth > Guest.MAX_CALL_DEPTH) {
            throw new Trap(Cause.CALL_DEPTH);
        }
    }

    public void leave() {
        poll();
        depth--;
    }
}
