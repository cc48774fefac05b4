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

    /** As much as the native engine allows for all its frames. */
    private static final long MAX_FRAME_BYTES = 24 << 20;

    private static final long[] NO_FRAME = {};

    public final long[] globals;
    public volatile boolean stopped;
    int depth;

    /** The locals of the innermost running function that was split, and the size of all such frames. */
    public long[] frame = NO_FRAME;

    long frameBytes;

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

    /** Returns the frame to go back to. */
    public long[] pushFrame(int slots) {
        frameBytes += (long) slots * Long.BYTES;
        if (frameBytes > MAX_FRAME_BYTES) {
            throw new Trap(Cause.CALL_DEPTH);
        }
        host.reserveFrames(frameBytes);
        long[] callers = frame;
        frame = new long[slots];
        return callers;
    }

    public void popFrame(long[] callers) {
        frameBytes -= (long) frame.length * Long.BYTES;
        frame = callers;
    }

    public void leave() {
        poll();
        depth--;
    }
}
