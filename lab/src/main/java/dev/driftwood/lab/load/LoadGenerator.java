package dev.driftwood.lab.load;

import dev.driftwood.base.Deadline;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Begins requests when they are {@linkplain Arrivals due}, each on a thread of its own, so that a slow cluster does not
 * slow its load down. What a request is, and how its answer is judged, is up to the workload. Thread-safe.
 */
public final class LoadGenerator implements AutoCloseable {
    /** Of one process's requests, since each holds a socket. */
    public static final int MAX_IN_FLIGHT = 10_000;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicReference<RuntimeException> failure = new AtomicReference<>();

    /** @param after the start of the load */
    public record Scheduled<T>(Duration after, T request) {}

    /** Sends each request when it is due, however many are open. Returns their results, in the same order. */
    public static <T, R> List<R> openLoop(long start, List<Scheduled<T>> schedule, BiFunction<T, Deadline, R> send) {
        var results = new ArrayList<Future<R>>();
        try (var generator = new LoadGenerator()) {
            for (Scheduled<T> next : schedule) {
                Deadline due = waitUntil(start, next.after());
                var result = new CompletableFuture<R>();
                results.add(result);
                generator.begin(() -> result.complete(send.apply(next.request(), due)));
            }
        }
        return results.stream().map(Future::resultNow).toList();
    }

    /**
     * Sends a request in each interval, or as soon afterwards as one of the clients is free. It ends at the first
     * failure, and begins nothing after {@code length}.
     */
    public static void paced(Duration interval, Duration length, int clients, Consumer<Deadline> send) {
        long start = System.nanoTime();
        var end = Deadline.at(start + length.toNanos());
        var free = new Semaphore(clients);
        try (var generator = new LoadGenerator()) {
            for (var times = Arrivals.every(interval, length).iterator(); times.hasNext(); ) {
                Deadline due = waitUntil(start, times.next());
                free.acquire();
                if (end.hasPassed() || generator.failure.get() != null) {
                    return;
                }
                generator.begin(() -> send.accept(due), free::release);
            }
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
    }

    /** Waits until so long after {@code start}, which is a reading of {@link System#nanoTime}, and returns that moment. */
    public static Deadline waitUntil(long start, Duration after) {
        var due = Deadline.at(start + after.toNanos());
        try {
            TimeUnit.NANOSECONDS.sleep(due.remainingNanos());
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
        return due;
    }

    public void begin(Runnable request) {
        begin(request, () -> {});
    }

    /** Begins the request unless all of {@code room} is taken by those that are open, and says whether it did. */
    public boolean tryBegin(Semaphore room, Runnable request) {
        boolean hasRoom = room.tryAcquire();
        if (hasRoom) {
            begin(request, room::release);
        }
        return hasRoom;
    }

    /** Waits for every request that has begun, and throws the first failure. */
    @Override
    public void close() {
        threads.close();
        if (failure.get() != null) {
            throw failure.get();
        }
    }

    /** A failure is noted before its client is free, so that nothing begins in its place. */
    private void begin(Runnable request, Runnable afterwards) {
        threads.execute(() -> {
            try {
                request.run();
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            } finally {
                afterwards.run();
            }
        });
    }
}
