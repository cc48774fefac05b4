package dev.driftwood.invocation.function;

import dev.driftwood.store.object.StoreException;
import dev.driftwood.wasm.InvalidModuleException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;

/**
 * Platform threads for preparing, compiling, starting up or loading modules. That takes seconds, and a virtual thread that did it would
 * keep others off its carrier for that long.
 */
final class CompilationThreads implements AutoCloseable {
    private final ExecutorService threads;

    CompilationThreads(String name, int count) {
        this(Thread.ofPlatform().daemon().name(name + "-", 0).factory(), count);
    }

    CompilationThreads(ThreadFactory factory, int count) {
        threads = Executors.newFixedThreadPool(count, factory);
    }

    /** Waits for the task, and throws what it threw. */
    <T> T call(Callable<T> task) throws InvalidModuleException {
        try {
            return await(threads.submit(task));
        } catch (RejectedExecutionException closed) {
            return await(CompletableFuture.failedFuture(closing(closed)));
        }
    }

    /** As {@link #call}, and runs the other task on the calling thread every second. */
    <T> T call(Callable<T> task, Runnable meanwhile) throws InvalidModuleException {
        var result = new FutureTask<>(() -> call(task));
        Thread waiter = Thread.startVirtualThread(result);
        try {
            while (!waiter.join(Duration.ofSeconds(1))) {
                meanwhile.run();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw closing(e);
        }
        return await(result);
    }

    static <T> T await(Future<T> result) throws InvalidModuleException {
        try {
            return result.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw closing(e);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof InvalidModuleException invalid) {
                throw invalid;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    @Override
    public void close() {
        threads.shutdownNow().forEach(waiting -> ((Future<?>) waiting).cancel(false));
    }

    private static StoreException closing(Exception cause) {
        return new StoreException.Unavailable("this node is closing", cause);
    }
}
