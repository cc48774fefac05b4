package dev.driftwood.continuation.run;

import dev.driftwood.continuation.memory.WarmMemoryAllowance;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the sandboxes that no run is using, for all modules together. A new sandbox costs more in page faults than
 * a short function costs to run, so used ones are kept. The cache is bounded in bytes and in time: it evicts the least
 * recently used sandbox when it is full, and any that has not been used for {@link #TIME_TO_LIVE}. Thread-safe.
 */
final class IdleSandboxes {
    static final Duration TIME_TO_LIVE = Duration.ofSeconds(30);

    /** The node's memory plan sets this much aside. The heap's limit is all that is known here of the node's size. */
    static final IdleSandboxes OF_PROCESS = expiringInBackground(new IdleSandboxes(
            Runtime.getRuntime().maxMemory() / FunctionRuntime.HEAP_OVER_IDLE_SANDBOXES, System::nanoTime));

    /** How far to search for a sandbox that this thread used last, whose memory may still be in its core's cache. */
    private static final int AFFINITY_PROBES = Runtime.getRuntime().availableProcessors();

    /** Compared by identity, since it is looked up on every run. */
    private static final class Entry {
        final SandboxPool pool;
        final Sandbox sandbox;
        final long bytes;
        final long idleSinceNanos;
        final long threadId = Thread.currentThread().threadId();

        Entry(SandboxPool pool, Sandbox sandbox, long idleSinceNanos) {
            this.pool = pool;
            this.sandbox = sandbox;
            this.bytes = sandbox.idleBytes();
            this.idleSinceNanos = idleSinceNanos;
        }
    }

    /** It counts against the capacity, and leaves a quarter for sandboxes that are small. */
    final WarmMemoryAllowance largeHeaps;

    private final long capacityBytes;
    final LongSupplier nanoClock;
    private final SequencedSet<Entry> oldestFirst = new LinkedHashSet<>();
    private final Map<SandboxPool, Deque<Entry>> newestFirstByPool = new HashMap<>();
    private long usedBytes;

    IdleSandboxes(long capacityBytes, LongSupplier nanoClock) {
        this.capacityBytes = capacityBytes;
        largeHeaps = new WarmMemoryAllowance(capacityBytes / 4 * 3);
        this.nanoClock = nanoClock;
    }

    synchronized @Nullable Sandbox take(SandboxPool pool) {
        Deque<Entry> entries = newestFirstByPool.get(pool);
        if (entries == null) {
            return null;
        }
        Entry chosen = entries.getFirst();
        int probes = 0;
        for (Entry entry : entries) {
            if (entry.threadId == Thread.currentThread().threadId()) {
                chosen = entry;
                break;
            }
            if (++probes == AFFINITY_PROBES) {
                break;
            }
        }
        remove(chosen);
        return chosen.sandbox;
    }

    /** Takes over a sandbox that has been reset, and destroys it when it is evicted. */
    void put(SandboxPool pool, Sandbox sandbox) {
        var entry = new Entry(pool, sandbox, nanoClock.getAsLong());
        destroy(entry.bytes > capacityBytes ? List.of(entry) : add(entry));
    }

    void evictAllOf(SandboxPool pool) {
        for (Sandbox sandbox = take(pool); sandbox != null; sandbox = take(pool)) {
            pool.destroy(sandbox);
        }
    }

    void evictExpired() {
        long now = nanoClock.getAsLong();
        destroy(removeOldestWhile(entry -> now - entry.idleSinceNanos >= TIME_TO_LIVE.toNanos()));
    }

    synchronized long usedBytes() {
        return usedBytes + largeHeaps.usedBytes();
    }

    /** Returns the entries that had to make room. */
    private synchronized List<Entry> add(Entry entry) {
        oldestFirst.addLast(entry);
        newestFirstByPool.computeIfAbsent(entry.pool, _ -> new ArrayDeque<>()).addFirst(entry);
        usedBytes += entry.bytes;
        return usedBytes() > capacityBytes ? removeOldestWhile(_ -> usedBytes() > capacityBytes) : List.of();
    }

    private synchronized List<Entry> removeOldestWhile(Predicate<Entry> mustGo) {
        var removed = new ArrayList<Entry>();
        while (!oldestFirst.isEmpty() && mustGo.test(oldestFirst.getFirst())) {
            removed.add(oldestFirst.getFirst());
            remove(oldestFirst.getFirst());
        }
        return removed;
    }

    private void remove(Entry entry) {
        oldestFirst.remove(entry);
        newestFirstByPool.computeIfPresent(entry.pool, (_, entries) -> {
            entries.remove(entry);
            return entries.isEmpty() ? null : entries;
        });
        usedBytes -= entry.bytes;
    }

    /** Unmapping is slow, so this is never called with the lock held. */
    private static void destroy(List<Entry> entries) {
        entries.forEach(entry -> entry.pool.destroy(entry.sandbox));
    }

    private static IdleSandboxes expiringInBackground(IdleSandboxes cache) {
        Thread.ofPlatform().name("idle-sandbox-expiry").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(TIME_TO_LIVE.dividedBy(4).toNanos());
                cache.evictExpired();
            }
        });
        return cache;
    }
}
