package dev.driftwood.store.upkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/** Lets a node's replicas rebuild several files at once. Each always has one worker, and they share the others. Thread-safe. */
final class RepairWorkers {
    /** A worker holds two chunks on the heap, so all of them hold a sixteenth as much as the store's budget. */
    private static final long BUDGET_BYTES_A_WORKER = 8 << 20;

    private final Semaphore spare;

    interface Job<T> {
        void run(T item) throws InterruptedException;
    }

    RepairWorkers(long storeMemoryBytes) {
        spare = new Semaphore(Math.clamp(storeMemoryBytes / BUDGET_BYTES_A_WORKER, 1, RepairFetchLimiter.MOST_CHUNKS));
    }

    /** No job is running any more when this returns or throws. */
    <T> void runAll(List<T> items, Job<T> job) throws InterruptedException {
        Queue<T> left = new ConcurrentLinkedQueue<>(items);
        List<Callable<Boolean>> workers = new ArrayList<>();
        while (workers.size() < items.size() && (workers.isEmpty() || spare.tryAcquire())) {
            workers.add(() -> {
                for (T item; !Thread.currentThread().isInterrupted() && (item = left.poll()) != null; ) {
                    job.run(item);
                }
                return true;
            });
        }
        // Platform threads, since they copy and sync for much of their time.
        try (var threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("repair").daemon().factory())) {
            for (var worker : threads.invokeAll(workers)) {
                worker.get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException("cannot repair a file", e.getCause());
        } finally {
            spare.release(Math.max(0, workers.size() - 1));
        }
    }
}
