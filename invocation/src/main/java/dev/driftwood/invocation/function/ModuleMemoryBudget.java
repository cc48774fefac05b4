package dev.driftwood.invocation.function;

import dev.driftwood.continuation.RunSupervisor;

/** The budget for the code and the images that the runs of each module share. It never waits. Thread-safe. */
final class ModuleMemoryBudget implements RunSupervisor {
    private long freeBytes;

    ModuleMemoryBudget(long bytes) {
        freeBytes = bytes;
    }

    @Override
    public synchronized boolean tryReserve(long bytes) {
        if (bytes > freeBytes) {
            return false;
        }
        freeBytes -= bytes;
        return true;
    }

    @Override
    public synchronized void release(long bytes) {
        freeBytes += bytes;
    }

    @Override
    public boolean isCancelled() {
        return false;
    }
}
