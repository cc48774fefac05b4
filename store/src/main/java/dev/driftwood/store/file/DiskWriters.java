package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Writes on behalf of requests. A write to a stalled disk cannot be interrupted, so it must not have their threads. */
final class DiskWriters {

    private static final int THREADS = 8;

    private static final Executor POOL = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("disk-writer-", 0).daemon().factory());

    interface Write<T> {
        T run() throws IOException;
    }

    interface Undoing<T> {
        void undo(T result) throws IOException;
    }

    private DiskWriters() {}

    /**
     * @param patience how long to wait for the disk. It is asked again when that has run out
     * @param ifLate is given the result of a write that ends after its caller has stopped waiting
     */
    static <T> T run(Write<T> write, Supplier<Deadline> patience, Undoing<T> ifLate) throws IOException {
        return runOn(POOL, write, patience, ifLate);
    }

    /** For a write that nobody waits for. */
    static void start(Runnable write) {
        POOL.execute(write);
    }

    static <T> T runOn(Executor threads, Write<T> write, Supplier<Deadline> patience, Undoing<T> ifLate)
            throws IOException {
        var result = new CompletableFuture<T>();
        threads.execute(() -> {
            try {
                if (!result.isDone()) {
                    T made = write.run();
                    if (!result.complete(made)) {
                        ifLate.undo(made);
                    }
                }
            } catch (IOException | RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        try {
            DiskTooSlowException.unlessDone(result, patience);
        } catch (DiskTooSlowException late) {
            result.completeExceptionally(late);
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw e;
        }
    }
}
