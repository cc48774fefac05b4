package dev.driftwood.invocation.memory;

/** Is told when a function's thread waits for memory or for a disk, so that its core can go to another meanwhile. */
public interface BlockingListener {
    interface Stall extends AutoCloseable {
        @Override
        void close();
    }

    /** Call this on the thread that is about to wait. Stalls may nest. */
    Stall begin();
}
