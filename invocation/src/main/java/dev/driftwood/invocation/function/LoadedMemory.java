package dev.driftwood.invocation.function;

import dev.driftwood.continuation.Supervisor;

/** The budget for the code and the images that the runs of each module share. It never waits. Thread-safe. */
final class LoadedMemory implements Supervisor {
    private long freeBytes;

    LoadedMemory(long bytes) {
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
