package dev.driftwood.continuation.run;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.driftwood.continuation.engine.Engine;
import dev.driftwood.continuation.engine.Guest;
import dev.driftwood.continuation.engine.Guest.Entry;
import dev.driftwood.continuation.engine.Host;
import dev.driftwood.continuation.engine.Trap;
import dev.driftwood.continuation.memory.Range;
import dev.driftwood.continuation.memory.Slot;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A guest with its memory, lent to one run at a time, and the means to take its call stack out and put it back.
 *
 * <p>Asyncify unwinds into the guest's own memory, where an unmodified program has set no room aside. But none of the
 * program's own code runs while its stack is being unwound or wound up, so for just that long the memory is extended
 * past its end:
 *
 * <pre>
 * size        + 4            + 8                                   + SCRATCH_BYTES
 * | top (4)   | limit (4)    | frames, innermost first ... top      |
 * </pre>
 */
final class Sandbox implements Host {
    private static final int HEADER_BYTES = 8;
    static final int MAX_STACK_BYTES = Slot.SCRATCH_BYTES - HEADER_BYTES;

    /** The kernel's page tables and mappings for a slot, and the small objects here. It also bounds their number. */
    private static final long OVERHEAD_BYTES = 64 << 10;

    final Slot slot;
    private final SandboxPool pool;
    private final Engine.Code code;
    private final long[] initialGlobals;
    private Guest guest;
    private @Nullable Run tenant;
    private boolean unwinding;
    private boolean rewinding;
    private int rewoundBytes;
    /** An exception went through the engine, which may have left anything behind in it. */
    private boolean interrupted;

    Sandbox(SandboxPool pool, Slot slot, Engine.Code code) {
        this.pool = pool;
        this.slot = slot;
        this.code = code;
        this.guest = code.instantiate(slot.bytes(), this);
        this.initialGlobals = guest.globals();
    }

    Guest guest() {
        return guest;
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

    void lendTo(Run run) {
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
    byte @Nullable [] run() {
        interrupted = true;
        try {
            guest.call(Entry.START);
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

    /** From within a host call: once that returns, every frame saves itself and returns too. */
    void beginUnwinding() {
        openScratch(0);
        guest.call(Entry.START_UNWIND, slot.size());
        unwinding = true;
    }

    /** The next {@link #run} rebuilds these frames, and repeats the host call that they were in. */
    void beginRewinding(byte[] stack) {
        openScratch(stack.length).copyFrom(MemorySegment.ofArray(stack));
        guest.call(Entry.START_REWIND, slot.size());
        rewinding = true;
        rewoundBytes = stack.length;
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
            guest.call(Entry.STOP_REWIND);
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

    /** One host call can take as long as a whole loop, and the engines do not poll between two of them. */
    private void poll() {
        if (guest.isStopped()) {
            throw new Trap(Trap.Cause.STOPPED);
        }
    }

    private byte[] finishUnwinding() {
        guest.call(Entry.STOP_UNWIND);
        unwinding = false;
        long frames = slot.size() + HEADER_BYTES;
        int length = Math.clamp(slot.bytes().get(JAVA_INT, slot.size()) - frames, 0, MAX_STACK_BYTES);
        byte[] stack = slot.bytes().asSlice(frames, length).toArray(JAVA_BYTE);
        closeScratch(length);
        return stack;
    }

    private MemorySegment openScratch(int stackBytes) {
        MemorySegment scratch = slot.bytes().asSlice(slot.size(), Slot.SCRATCH_BYTES);
        scratch.set(JAVA_INT, 0, (int) slot.size() + HEADER_BYTES + stackBytes);
        scratch.set(JAVA_INT, Integer.BYTES, (int) slot.size() + Slot.SCRATCH_BYTES);
        guest.setAccessibleBytes(slot.size() + Slot.SCRATCH_BYTES);
        return scratch.asSlice(HEADER_BYTES);
    }

    /** Zeroed, because the guest's memory may grow over it. */
    private void closeScratch(int stackBytes) {
        slot.zero(new Range(slot.size(), slot.size() + HEADER_BYTES + stackBytes));
        guest.setAccessibleBytes(slot.size());
    }

    private Run tenant() {
        return Objects.requireNonNull(tenant);
    }
}
