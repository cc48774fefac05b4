package dev.driftwood.base;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Keeps one operation in flight for each key, however many callers want one. A lone request goes at once, and those that
 * arrive meanwhile go together in the next flight. So a popular key costs one operation for each round trip, and the slower
 * the operation is, the fewer there are. No timer is involved. Thread-safe.
 *
 * <p><b>Why a shared answer is fresh.</b> A flight serves only requests that were waiting before it began.
 *
 * <p><b>Why a failure is named rightly.</b> A request leaves its queue under one lock, either into a flight or back to its
 * caller. Only in the second case is its future cancelled.
 */
public final class RequestCoalescer<R, V> {
    /** Returns a result for each request, in order. The deadline is that of the most patient caller. */
    public interface Batch<R, V> {
        List<V> run(List<R> requests, Deadline deadline) throws Exception;
    }

    /** Returns one result for all who have asked about the key. */
    public interface Query<K, V> {
        V run(K key, int callers, Deadline deadline);
    }

    private record Waiter<R, V>(R request, Deadline deadline, CompletableFuture<V> result) {}

    private final Function<R, Object> keyOf;
    private final ToDoubleFunction<R> shareOfABatch;
    private final Batch<R, V> batch;

    /** For each key that has a flight under way, those who wait for the next. */
    private final Map<Object, SequencedSet<Waiter<R, V>>> queues = new HashMap<>();

    /** @param shareOfABatch a batch is full once these add up to 1 */
    public RequestCoalescer(Function<R, Object> keyOf, ToDoubleFunction<R> shareOfABatch, Batch<R, V> batch) {
        this.keyOf = keyOf;
        this.shareOfABatch = shareOfABatch;
        this.batch = batch;
    }

    public static <K, V> RequestCoalescer<K, V> ofQuery(Query<K, V> query) {
        return new RequestCoalescer<>(
                key -> key,
                _ -> 0,
                (keys, deadline) ->
                        Collections.nCopies(keys.size(), query.run(keys.getFirst(), keys.size(), deadline)));
    }

    /**
     * Waits until the deadline. A lone request runs on the caller's own thread, so the operation must heed its deadline.
     *
     * @return a future that is complete; or cancelled, if the request never left; or neither, if it is still in flight
     */
    public CompletableFuture<V> call(R request, Deadline deadline) {
        return call(request, deadline, Runnable::run);
    }

    /** The same, for an operation that may outlast its caller's deadline. */
    public CompletableFuture<V> callDetached(R request, Deadline deadline) {
        return call(request, deadline, Thread::startVirtualThread);
    }

    /** The value of a query that may have none, or nothing if it has not come. A query's failure is thrown. */
    public static <V> Optional<V> valueNow(CompletableFuture<Optional<V>> result) {
        return result.isDone() && !result.isCancelled() ? result.join() : Optional.empty();
    }

    private CompletableFuture<V> call(R request, Deadline deadline, Executor ifAlone) {
        Object key = keyOf.apply(request);
        var waiter = new Waiter<>(request, deadline, new CompletableFuture<V>());
        if (!enqueue(key, waiter)) {
            ifAlone.execute(() -> fly(key, List.of(waiter)));
        }
        try {
            var _ = TimeoutScheduler.await(waiter.result(), deadline);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        if (!waiter.result().isDone() && withdraw(key, waiter)) {
            waiter.result().cancel(false);
        }
        return waiter.result();
    }

    /** Returns false if no flight was under way, and so the caller's own is. */
    private synchronized boolean enqueue(Object key, Waiter<R, V> waiter) {
        SequencedSet<Waiter<R, V>> queue = queues.putIfAbsent(key, new LinkedHashSet<>());
        return queue != null && queue.add(waiter);
    }

    private synchronized boolean withdraw(Object key, Waiter<R, V> waiter) {
        SequencedSet<Waiter<R, V>> queue = queues.get(key);
        return queue != null && queue.remove(waiter);
    }

    private void fly(Object key, List<Waiter<R, V>> waiters) {
        Deadline latest = Collections.max(
                        waiters,
                        Comparator.comparingLong(each -> each.deadline().remainingNanos()))
                .deadline();
        try {
            List<V> results = batch.run(waiters.stream().map(Waiter::request).toList(), latest);
            for (int i = 0; i < waiters.size(); i++) {
                waiters.get(i).result().complete(results.get(i));
            }
        } catch (Exception failure) {
            waiters.forEach(each -> each.result().completeExceptionally(failure));
        } finally {
            beginNext(key);
        }
    }

    private synchronized void beginNext(Object key) {
        SequencedSet<Waiter<R, V>> queue = Objects.requireNonNull(queues.get(key));
        if (queue.isEmpty()) {
            queues.remove(key);
            return;
        }
        List<Waiter<R, V>> waiters = new ArrayList<>();
        for (double filled = 0; !queue.isEmpty() && filled < 1; ) {
            waiters.add(queue.removeFirst());
            filled += shareOfABatch.applyAsDouble(waiters.getLast().request());
        }
        Thread.startVirtualThread(() -> fly(key, waiters));
    }
}
