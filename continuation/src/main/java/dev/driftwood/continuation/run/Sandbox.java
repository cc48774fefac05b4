package dev.driftwood.continuation.run;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.memory.AddressRange;
import dev.driftwood.continuation.memory.GuestMemorySlot;
import dev.driftwood.continuation.prepare.UnwindTransform.ControlGlobals;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.engine.Trap;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A guest with its memory, lent to one run at a time, and the means to take its call stack out and put it back.
 *
 * <p>The stack is unwound into the guest's own memory, where an unmodified program has set no room aside. But none of the
 * program's own code runs while its stack is being unwound or wound up, so for just that long the memory is extended
 * past its end:
 *
 * <pre>
 * size                                  size + SCRATCH_BYTES
 * | frames, innermost first ... top     |
 * </pre>
 */
final class Sandbox implements GuestImports {
    /** Either engine has room for more, so it is this limit, which is the same everywhere, that a call to the host meets. */
    static final int MAX_STACK_BYTES = GuestMemorySlot.SCRATCH_BYTES;

    /** The kernel's page tables and mappings for a slot, and the small objects here. It also bounds their number. */
    private static final long OVERHEAD_BYTES = 64 << 10;

    final GuestMemorySlot slot;
    private final SandboxPool pool;
    private final Engine.Code code;
    private final long[] initialGlobals;
    private final ControlGlobals control;
    private Guest guest;
    private @Nullable FunctionRun tenant;
    private boolean unwinding;
    private boolean rewinding;
    private int rewoundBytes;
    /** An exception went through the engine, which may have left anything behind in it. */
    private boolean interrupted;

    Sandbox(SandboxPool pool, GuestMemorySlot slot, Engine.Code code) {
        this.pool = pool;
        this.slot = slot;
        this.code = code;
        this.guest = code.instantiate(slot.bytes(), this);
        this.initialGlobals = guest.globals();
        this.control = ControlGlobals.among(initialGlobals.length);
    }

    Guest guest() {
        return guest;
    }

    LongSupplier clock() {
        return pool.clock();
    }

    int globalCount() {
        return initialGlobals.length;
    }

    long heapBytes() {
        return code.heapBytesPerGuest();
    }

    /** The most that it keeps after a {@link #reset}. */
    long idleBytes() {
        return OVERHEAD_BYTES + slot.idleBytes() + heapBytes();
    }

    void lendTo(FunctionRun run) {
        tenant = run;
    }

    void giveBack() {
        pool.giveBack(this);
    }

    void growTo(long bytes) {
        slot.growTo(bytes);
        guest.setAccessibleBytes(bytes);
    }

    /** Runs the program until it ends, which gives null, or until it has been unwound, which gives its stack. */
    @Nullable
    ByteString run() {
        interrupted = true;
        guest.setGlobal(control.depth(), 0);
        try {
            guest.run();
        } catch (Trap trap) {
            boolean scratchIsFull = unwinding && trap.why() == Trap.Cause.OUT_OF_BOUNDS;
            throw scratchIsFull ? new Trap(Trap.Cause.CALL_DEPTH) : trap;
        }
        if (rewinding) {
            throw new Trap(Trap.Cause.UNREACHABLE);
        }
        interrupted = false;
        return unwinding ? finishUnwinding() : null;
    }

    /** From within a host call that may pause, whether or not it will. */
    boolean hasRoomToUnwind() {
        return Integer.compareUnsigned(guest.global(control.depth()), MAX_STACK_BYTES) <= 0;
    }

    /** From within a host call: once that returns, every frame saves itself and returns too. */
    void beginUnwinding() {
        openScratch(0, Integer.toUnsignedLong(guest.global(control.depth())));
        unwinding = true;
    }

    /** The next {@link #run} rebuilds these frames, and repeats the host call that they were in. */
    void beginRewinding(ByteString stack) {
        stack.copyTo(openScratch(stack.size(), stack.size()).asByteBuffer());
        rewinding = true;
        rewoundBytes = stack.size();
    }

    /** Leaves nothing of the run behind. */
    void reset() {
        tenant = null;
        unwinding = false;
        rewinding = false;
        slot.reset();
        if (interrupted) {
            guest = code.instantiate(slot.bytes(), this);
            interrupted = false;
        }
        guest.setGlobals(initialGlobals);
    }

    @Override
    public long call(int importIndex, long[] arguments) {
        if (rewinding) {
            rewinding = false;
            closeScratch(rewoundBytes);
            return tenant().resultOfPausedCall();
        }
        poll();
        return tenant().call(importIndex, arguments);
    }

    @Override
    public int memoryPages() {
        return (int) (slot.size() / WASM_PAGE_BYTES);
    }

    @Override
    public int growMemory(int pages) {
        poll();
        int before = memoryPages();
        return tenant().grow(Integer.toUnsignedLong(pages) * WASM_PAGE_BYTES) ? before : -1;
    }

    @Override
    public void reserveFrames(long bytes) {
        tenant().reserveFrames(bytes);
    }

    @Override
    public void reserveThreadStack(long bytes) {
        tenant().reserveThreadStack(bytes);
    }

    /** One host call can take as long as a whole loop, and the engines do not poll between two of them. */
    private void poll() {
        if (guest.isStopped()) {
            throw new Trap(Trap.Cause.STOPPED);
        }
    }

    private ByteString finishUnwinding() {
        unwinding = false;
        int length = Math.clamp(guest.global(control.top()) - slot.size(), 0, MAX_STACK_BYTES);
        tenant().reserveSavedStack(length);
        var stack =
                ByteString.copyFrom(slot.bytes().asSlice(slot.size(), length).asByteBuffer());
        closeScratch(length);
        return stack;
    }

    private MemorySegment openScratch(int stackBytes, long roomBytes) {
        MemorySegment scratch = slot.scratch(roomBytes + 1);
        guest.setGlobal(control.flag(), 1);
        guest.setGlobal(control.top(), (int) slot.size() + stackBytes);
        guest.setAccessibleBytes(slot.size() + scratch.byteSize());
        return scratch;
    }

    /** Zeroed, because the guest's memory may grow over it. */
    private void closeScratch(int stackBytes) {
        guest.setGlobal(control.flag(), 0);
        guest.setGlobal(control.top(), 0);
        slot.zero(new AddressRange(slot.size(), slot.size() + stackBytes));
        guest.setAccessibleBytes(slot.size());
    }

    private FunctionRun tenant() {
        return Objects.requireNonNull(tenant);
    }
}
