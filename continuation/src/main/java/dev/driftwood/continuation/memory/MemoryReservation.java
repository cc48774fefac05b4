package dev.driftwood.continuation.memory;

import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.wasm.MemoryRefused;

/** The memory that one run holds of its supervisor's budget. */
public final class MemoryReservation {
    private final RunSupervisor supervisor;
    private long held;
    private long prepaid;

    public MemoryReservation(RunSupervisor supervisor) {
        this.supervisor = supervisor;
    }

    /** Call it before allocating. It throws {@link MemoryRefused} if the budget is spent. */
    public void take(long bytes) {
        long more = Math.max(0, bytes - prepaid);
        if (more > 0 && !supervisor.tryReserve(more)) {
            throw new MemoryRefused();
        }
        prepaid -= bytes - more;
        held += more;
    }

    /** Pays for an encoded run while it is on the heap. What the run takes as it is rebuilt comes out of that first. */
    public void prepayOnHeap(long bytes) {
        takeOnHeap(bytes);
        prepaid = bytes * RunSupervisor.HEAP_WEIGHT;
    }

    /** Gives back what is left of that. */
    public void settle() {
        giveBack(Math.min(prepaid, held));
        prepaid = 0;
    }

    public void giveBack(long bytes) {
        held -= bytes;
        if (bytes > 0) {
            supervisor.release(bytes);
        }
    }

    /** As {@link #take}, for bytes that will be on the JVM's heap. */
    public void takeOnHeap(long bytes) {
        take(bytes * RunSupervisor.HEAP_WEIGHT);
    }

    public void giveBackOnHeap(long bytes) {
        giveBack(bytes * RunSupervisor.HEAP_WEIGHT);
    }

    public RunSupervisor supervisor() {
        return supervisor;
    }

    public long held() {
        return held;
    }
}
