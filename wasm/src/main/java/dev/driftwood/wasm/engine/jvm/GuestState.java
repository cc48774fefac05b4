package dev.driftwood.wasm.engine.jvm;

import dev.driftwood.wasm.MemoryRefused;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.engine.Trap;
import dev.driftwood.wasm.engine.Trap.Cause;
import java.lang.foreign.MemorySegment;

/**
 * What compiled code reaches directly. Endive passes its memory to every function, so everything that must be quick
 * to reach rides on that. Members are public only because {@link BytecodeOptimizer} refers to them from other class loaders.
 */
@SuppressWarnings("StaticAssignmentOfThrowable") // Traps are immutable, and a constant is the least code to throw.
public final class GuestState extends EndiveMemory {
    public static final Trap STOPPED = new Trap(Cause.STOPPED);

    /** More than any one call can take of the thread's stack, interpreted or compiled, since a method has 64 KiB at most. */
    private static final long MOST_BYTES_PER_CALL = 512 << 10;

    /** So many calls may pass the stack's limit before that is noticed, which leaves half of the rest for the host. */
    private static final int UNMEASURED_CALLS = 8;

    /** The stack is paid for when it is measured, so that is done often even while there is plenty of it. */
    private static final long MOST_UNMEASURED_BYTES = 32 << 20;

    private static final long[] NO_FRAME = {};

    public final long[] globals;
    public volatile boolean stopped;
    int depth;
    int values;

    /**
     * Only the JIT knows the sizes of frames, and guest code must never come near the end of the stack, where an overflow
     * could land in the node's own code. So the stack is measured, whenever more calls have nested than were sure to fit.
     */
    private long stackFloor;

    private long paidStackBytes;
    private int callsThatFitted;
    private int callsThatFit;

    /** The locals of the innermost running function that was split, and the size of all such frames. */
    public long[] frame = NO_FRAME;

    long frameBytes;

    GuestState(MemorySegment memory, GuestImports host, int globalCount) {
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

    /** Guest code is about to start on this thread. */
    void beginStack() {
        stackFloor = ThreadStackDepth.now() - Guest.STACK_BYTES;
        paidStackBytes = GuestImports.FREE_STACK_BYTES;
        allowCallsIn(Guest.STACK_BYTES);
    }

    private void measureStack() {
        long left = ThreadStackDepth.now() - stackFloor;
        if (left < 0) {
            throw new MemoryRefused();
        }
        if (Guest.STACK_BYTES - left > paidStackBytes) {
            paidStackBytes = Math.min((Guest.STACK_BYTES - left) * 5 / 4, Guest.STACK_BYTES);
            host.reserveThreadStack(paidStackBytes);
        }
        allowCallsIn(left);
    }

    private void allowCallsIn(long bytes) {
        callsThatFitted = (int) (Math.min(bytes, MOST_UNMEASURED_BYTES) / MOST_BYTES_PER_CALL) + UNMEASURED_CALLS;
        callsThatFit = callsThatFitted;
    }

    /** The weight of a piece of a split function is zero, since it is no call to the other engine. */
    public void enter(int weight) {
        poll();
        depth += Math.min(weight, 1);
        values += weight;
        if (depth > Guest.MAX_CALL_DEPTH || values > Guest.MAX_STACK_VALUES) {
            throw new Trap(Cause.CALL_DEPTH);
        }
        if (--callsThatFit < 0) {
            measureStack();
        }
    }

    /** Returns the frame to go back to. */
    public long[] pushFrame(int slots) {
        frameBytes += (long) slots * Long.BYTES;
        host.reserveFrames(frameBytes);
        long[] callers = frame;
        frame = new long[slots];
        return callers;
    }

    public void popFrame(long[] callers) {
        frameBytes -= (long) frame.length * Long.BYTES;
        frame = callers;
    }

    public void leave(int weight) {
        poll();
        callsThatFit = Math.min(callsThatFit + 1, callsThatFitted);
        depth -= Math.min(weight, 1);
        values -= weight;
    }
}
