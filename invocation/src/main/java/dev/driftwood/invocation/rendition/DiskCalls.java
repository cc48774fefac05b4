package dev.driftwood.invocation.rendition;

import dev.driftwood.base.PeriodicTask;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Does the cache's work on threads of its own. A wait for a stalled disk cannot be interrupted, so the caller gives up on it, and
 * nothing more is begun until it has ended. Thread-safe.
 */
final class DiskCalls implements AutoCloseable {
    private static final int THREADS = 8;

    private final Duration patience;
    private final AtomicInteger overdue = new AtomicInteger();
    private final ExecutorService threads = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().daemon().name("rendition-disk-", 0).factory());

    DiskCalls(Duration patience) {
        this.patience = patience;
    }

    /** Returns nothing if the disk has stalled. */
    <T> Optional<T> call(Supplier<T> work) {
        if (overdue.get() > 0) {
            return Optional.empty();
        }
        CompletableFuture<Optional<T>> done = CompletableFuture.supplyAsync(() -> Optional.of(work.get()), threads);
        Optional<T> result = done.copy()
                .completeOnTimeout(Optional.empty(), patience.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        if (result.isEmpty()) {
            overdue.incrementAndGet();
            var _ = done.whenComplete((_, _) -> overdue.decrementAndGet());
        }
        return result;
    }

    /** For background work, which may take as long as it needs but must not keep a virtual thread's carrier meanwhile. */
    PeriodicTask.Round patiently(PeriodicTask.Round round) {
        return () -> threads.submit(() -> {
                    round.run();
                    return true;
                })
                .get();
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
