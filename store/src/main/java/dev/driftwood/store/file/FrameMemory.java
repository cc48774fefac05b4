package dev.driftwood.store.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.driftwood.base.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/**
 * The memory of a {@link BufferPool}, in numbered slots of one {@link Frame} each. A slot costs nothing until it is first used.
 * It is in huge pages, which the kernel pins for a read at a fraction of the cost. The pool's lock guards it.
 */
final class FrameMemory {
    static final int NO_SLOT = -1;

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle MEMALIGN =
            Libc.function("memalign", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = Libc.function("free", FunctionDescriptor.ofVoid(ADDRESS));
    private static final MethodHandle MADVISE =
            Libc.function("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));

    private final MemorySegment all;
    private final BitSet taken = new BitSet();
    private int usableSlots;

    @SuppressWarnings("restricted")
    FrameMemory(long bytes) {
        MemorySegment start;
        try {
            start = (MemorySegment) MEMALIGN.invokeExact(HUGE_PAGE_BYTES, bytes);
        } catch (Throwable e) {
            throw new AssertionError("memalign throws nothing", e);
        }
        if (start.address() == 0) {
            throw new IllegalStateException("the system refused " + bytes + " bytes for reading objects");
        }
        all = start.reinterpret(bytes, Arena.ofAuto(), FrameMemory::free);
        advise(all, MADV_HUGEPAGE);
        limitTo(bytes);
    }

    long usableBytes() {
        return (long) usableSlots * Frame.BYTES;
    }

    boolean isUsable(int slot) {
        return slot < usableSlots;
    }

    /** The slots beyond the limit go back to the kernel, now or when they are released. */
    void limitTo(long bytes) {
        int before = usableSlots;
        usableSlots = (int) ((bytes - bytes % HUGE_PAGE_BYTES) / Frame.BYTES);
        for (int slot = taken.nextClearBit(usableSlots); slot < before; slot = taken.nextClearBit(slot + 1)) {
            advise(bytesOf(slot), MADV_DONTNEED);
        }
    }

    /** Returns the lowest free slot, or {@link #NO_SLOT}. */
    int take() {
        int slot = taken.nextClearBit(0);
        if (!isUsable(slot)) {
            return NO_SLOT;
        }
        taken.set(slot);
        return slot;
    }

    void release(int slot) {
        taken.clear(slot);
        if (!isUsable(slot)) {
            advise(bytesOf(slot), MADV_DONTNEED);
        }
    }

    MemorySegment bytesOf(int slot) {
        return all.asSlice((long) slot * Frame.BYTES, Frame.BYTES);
    }

    private static void advise(MemorySegment range, int advice) {
        try {
            MADVISE.invokeExact(range, range.byteSize(), advice);
        } catch (Throwable e) {
            throw new AssertionError("madvise throws nothing", e);
        }
    }

    private static void free(MemorySegment start) {
        try {
            FREE.invokeExact(start);
        } catch (Throwable e) {
            throw new AssertionError("free throws nothing", e);
        }
    }
}
