package dev.driftwood.continuation.memory;

import dev.driftwood.continuation.Supervisor;

/** The memory that one run holds of its supervisor's budget. */
public final class Reservation {
    private final Supervisor supervisor;
    private long held;
    private long prepaid;

    public Reservation(Supervisor supervisor) {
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
        prepaid = bytes * Supervisor.HEAP_WEIGHT;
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
        take(bytes * Supervisor.HEAP_WEIGHT);
    }

    public void giveBackOnHeap(long bytes) {
        giveBack(bytes * Supervisor.HEAP_WEIGHT);
    }

    public Supervisor supervisor() {
        return supervisor;
    }

    public long held() {
        return held;
    }
}
