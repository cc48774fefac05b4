package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Writes to one disk on behalf of requests. A write to a stalled disk cannot be interrupted, so it must not have their threads. */
final class DiskWriters {

    private static final int THREADS = 8;

    private static final long IDLE_SECONDS = 60;

    private final ThreadPoolExecutor pool = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("disk-writer-", 0).daemon().factory());

    interface Write<T> {
        T run() throws IOException;
    }

    interface Undoing<T> {
        void undo(T result) throws IOException;
    }

    DiskWriters() {
        pool.allowCoreThreadTimeOut(true);
    }

    /**
     * @param patience how long to wait for the disk. It is asked again when that has run out
     * @param ifLate is given the result of a write that ends after its caller has stopped waiting
     */
    <T> T run(Write<T> write, Supplier<Deadline> patience, Undoing<T> ifLate) throws IOException {
        return runOn(pool, write, patience, ifLate);
    }

    /** For a write that nobody waits for. */
    void start(Runnable write) {
        pool.execute(write);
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
        return outcomeOf(result);
    }

    static <T> T outcomeOf(CompletableFuture<T> result) throws IOException {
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
