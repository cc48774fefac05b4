package dev.driftwood.invocation.memory;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The memory of all the functions on one node. Thread-safe.
 *
 * <p>When a function needs more than is free, parked continuations are spilled to disk. If only running ones are left,
 * it waits for them to park or end, in the order of {@link MemoryPrecedence}.
 * That cannot deadlock: when those that hold the memory are all waiting too, the
 * oldest evicts half of those that can still be refused, and if need be the youngest, whose homes will start them again.
 * A parent that waits for its tasks counts as waiting, and a
 * fork is evicted whole. Large heaps leave a share free, so that they never starve
 * small functions.
 *
 * <p>A huge heap is never spilled for another call. It would be in memory twice while it was written, and push all else out of the page
 * cache, only to let in another that would go the same way. Huge heaps take turns instead.
 */
public final class GuestMemoryPool implements AutoCloseable {
    /** A call that needs no more than this never waits behind another. */
    private static final double SMALL_SHARE = 1.0 / 64;

    private static final double LARGE_SHARE = 1.0 / 16;
    private static final double HUGE_SHARE = 1.0 / 4;
    private static final double KEPT_FROM_LARGE = 0.15;
    private static final double KEPT_FROM_NEWCOMERS = 0.10;

    /** The rest is for running functions, and for the outcomes of calls that can no longer be refused. */
    private static final double OUTCOMES_SHARE = 0.4;

    /** Continuations that have been parked for a while are spilled, unasked, until this much is free. */
    private static final double COMFORTABLY_FREE = 0.25;

    /** While this much stays free, nothing is kept back for an older call that is not waiting. */
    private static final double PLENTY_FREE = 0.5;

    /** Large heaps take turns, and more than this would not get theirs in time. */
    private static final int MOST_WAITING = 16;

    private static final Duration A_WHILE = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final Duration POLL = Duration.ofMillis(10);

    private final Budget budget;
    private final SpillFolder folder;
    private final BlockingListener stalls;
    private final Set<ParkedContinuation> parked = ConcurrentHashMap.newKeySet();

    /** With the bytes that each is waiting for. */
    private final Map<GuestMemoryLease, Long> waiting = new ConcurrentHashMap<>();

    private final Set<GuestMemoryLease> parents = ConcurrentHashMap.newKeySet();

    private final MemoryPrecedence precedence;
    private final AtomicLong drawnBytes = new AtomicLong();
    private final AtomicLong outcomesBytes = new AtomicLong();
    private final Thread reliever =
            Thread.ofPlatform().daemon().name("continuation-spiller").unstarted(this::relieve);
    private volatile boolean closed;

    public GuestMemoryPool(Budget budget, SpillFolder folder, BlockingListener stalls) {
        this(budget, folder, stalls, new MemoryPrecedence(MonotonicClock.SYSTEM));
    }

    GuestMemoryPool(Budget budget, SpillFolder folder, BlockingListener stalls, MemoryPrecedence precedence) {
        this.precedence = precedence;
        this.budget = budget;
        this.folder = folder;
        this.stalls = stalls;
        reliever.start();
    }

    /**
     * @param beganAtNanos when its attempt began, since the older of two leases wins
     * @param ownersBytes what its attempt keeps on the heap, beside the continuation
     */
    public GuestMemoryLease newLease(long beganAtNanos, LongSupplier ownersBytes) {
        return new GuestMemoryLease(this, beganAtNanos, null, ownersBytes);
    }

    public boolean hasRoom() {
        return isFree(0, KEPT_FROM_NEWCOMERS) && waiting.size() < MOST_WAITING;
    }

    /** Continuations that wait here, in memory or on disk. */
    public int parkedCount() {
        return parked.size() + folder.count();
    }

    Optional<Budget.Lease> tryTake(GuestMemoryLease lodger, long bytes) {
        return isFree(bytes, keptFrom(lodger, bytes)) ? budget.tryTake(bytes) : Optional.empty();
    }

    private double keptFrom(GuestMemoryLease lodger, long bytes) {
        boolean isLarge = (double) (lodger.bytes() + bytes) > (double) budget.capacityBytes() * LARGE_SHARE;
        return isLarge ? KEPT_FROM_LARGE : 0;
    }

    /** For what cannot wait, or is about to give back more, so it may use the shares that are kept free. */
    Optional<Budget.Lease> tryTakeRemainder(long bytes) {
        return budget.tryTake(bytes);
    }

    Optional<Budget.Lease> take(GuestMemoryLease lodger, long bytes) {
        Optional<Budget.Lease> lease = tryTakeInTurn(lodger, bytes);
        if (lease.isPresent()) {
            return lease;
        }
        long neededBytes = lodger.bytesWhenAlone() + bytes;
        if (!fits(neededBytes, KEPT_FROM_LARGE)) {
            lodger.noteExcess(new GuestMemoryLease.Excess(neededBytes, bytesBeside(KEPT_FROM_LARGE)));
            return Optional.empty();
        }
        lodger.noteLackOfMemory();
        waiting.put(lodger, bytes);
        try (var _ = stalls.begin()) {
            Deadline deadline = Deadline.after(PATIENCE);
            Deadline evictAt = Deadline.after(A_WHILE);
            while (lease.isEmpty() && !lodger.isCancelled() && !deadline.hasPassed()) {
                if (mustYield(lodger, bytes)) {
                    var _ = deadline.pause(POLL);
                } else if (!spillOneFor(lodger, bytes) && deadline.pause(POLL) && evictAt.hasPassed()) {
                    evictFor(lodger);
                    evictAt = Deadline.after(A_WHILE);
                }
                lease = tryTakeInTurn(lodger, bytes);
            }
            if (lease.isEmpty() && deadline.hasPassed()) {
                lodger.evict();
            }
            return lease;
        } finally {
            waiting.remove(lodger);
        }
    }

    private Optional<Budget.Lease> tryTakeInTurn(GuestMemoryLease lodger, long bytes) {
        if (lodger.hasLackedMemory()) {
            precedence.noteAsking(lodger.head());
        }
        return mustYield(lodger, bytes) ? Optional.empty() : tryTake(lodger, bytes);
    }

    private boolean mustYield(GuestMemoryLease lodger, long bytes) {
        return lodger.hasLackedMemory()
                && !fits(lodger.bytesWhenAlone() + bytes, 1 - SMALL_SHARE)
                && precedence.isBehindAnother(lodger.head())
                && (!isFree(bytes, PLENTY_FREE) || isAnOlderWaiting(lodger.head()));
    }

    private boolean isAnOlderWaiting(GuestMemoryLease call) {
        return waiting.keySet().stream().anyMatch(other -> GuestMemoryLease.BY_AGE.compare(other.head(), call) < 0);
    }

    void forget(GuestMemoryLease closed) {
        precedence.forget(closed);
    }

    void countDrawn(long moreBytes) {
        drawnBytes.addAndGet(moreBytes);
    }

    void countOutcomes(long moreBytes) {
        outcomesBytes.addAndGet(moreBytes);
    }

    boolean hasManyOutcomes() {
        return !fits(outcomesBytes.get(), 1 - OUTCOMES_SHARE / 2);
    }

    boolean hasTooManyOutcomes() {
        return !fits(outcomesBytes.get(), 1 - OUTCOMES_SHARE);
    }

    BlockingListener.Stall awaitTasks(GuestMemoryLease parent) {
        parents.add(parent);
        return () -> parents.remove(parent);
    }

    /** Only if the waiters hold so much that no function's ending could make room. */
    private void evictFor(GuestMemoryLease lodger) {
        Map<GuestMemoryLease, Long> holdings = Stream.concat(waiting.keySet().stream(), parents.stream())
                .distinct()
                .collect(Collectors.toMap(other -> other, GuestMemoryLease::tiedBytes));
        // The wishes are read last, so that one which has just been granted is not counted as held and as wanted.
        Map<GuestMemoryLease, Long> wishes = Map.copyOf(waiting);
        holdings.keySet()
                .removeIf(other -> other.isCancelled() || !(wishes.containsKey(other) || parents.contains(other)));
        // Loaded modules and waiting clients take from the same budget, and no ending frees that.
        long tiedBytes = Math.max(
                holdings.values().stream().mapToLong(Long::longValue).sum(),
                holdings.keySet().stream().mapToLong(GuestMemoryLease::bytes).sum()
                        + budget.usedBytes()
                        - drawnBytes.get());
        if (wishes.entrySet().stream()
                .filter(wish -> !mustYield(wish.getKey(), wish.getValue()))
                .noneMatch(wish -> fits(tiedBytes + wish.getValue(), keptFrom(wish.getKey(), wish.getValue())))) {
            evictHalfOfTheRefusable(holdings.keySet());
            evictYoungerThan(lodger, holdings, lodger.bytesWhenAlone() + wishes.getOrDefault(lodger, 0L));
        }
    }

    /** It frees enough for the waiter to double, since the youngest may hold little, and be replaced as fast as they go. */
    private static void evictYoungerThan(GuestMemoryLease lodger, Map<GuestMemoryLease, Long> stuck, long wantedBytes) {
        List<GuestMemoryLease> younger = stuck.keySet().stream()
                .filter(other -> !other.isCancelled()
                        && other.tiedBytes() > 0
                        && GuestMemoryLease.BY_AGE.compare(lodger, other) < 0)
                .sorted(GuestMemoryLease.BY_AGE.reversed())
                .toList();
        long freedBytes = stuck.entrySet().stream()
                .filter(held -> held.getKey().isCancelled())
                .mapToLong(Map.Entry::getValue)
                .sum();
        for (GuestMemoryLease other : younger) {
            boolean isOwnTask = other.head().equals(lodger.head());
            if (freedBytes > 0 && (isOwnTask || freedBytes >= wantedBytes)) {
                return;
            }
            freedBytes += other.tiedBytes();
            (isOwnTask ? other : other.head()).evict();
        }
    }

    /** What a single eviction frees would go to the next of a burst, so that none of them ever got enough. */
    private static void evictHalfOfTheRefusable(Set<GuestMemoryLease> stuck) {
        List<GuestMemoryLease> refusable = stuck.stream()
                .map(GuestMemoryLease::head)
                .distinct()
                .filter(GuestMemoryLease::mayBeRefused)
                .sorted(GuestMemoryLease.BY_AGE.reversed())
                .toList();
        refusable.subList(0, refusable.size() / 2).forEach(GuestMemoryLease::evict);
    }

    /** Not if spilling them all would still be too little, as while a huge heap waits for another. */
    private boolean spillOneFor(GuestMemoryLease lodger, long bytes) {
        List<ParkedContinuation> spillable =
                parked.stream().filter(this::isSpillable).toList();
        long gain =
                spillable.stream().mapToLong(ParkedContinuation::residentBytes).sum();
        return isFree(bytes - gain, keptFrom(lodger, bytes))
                && spillable.stream()
                        .filter(each -> isFree(each.remainderBytes(), 0))
                        .max(Comparator.comparingLong(ParkedContinuation::residentBytes))
                        .map(ParkedContinuation::spill)
                        .orElse(false);
    }

    private boolean isSpillable(ParkedContinuation continuation) {
        return continuation.residentBytes() > 0
                && (double) continuation.residentBytes() <= (double) budget.capacityBytes() * HUGE_SHARE;
    }

    private void relieve() {
        while (!closed) {
            LockSupport.parkNanos(A_WHILE.toNanos());
            for (ParkedContinuation each : parked) {
                if (isFree(0, COMFORTABLY_FREE)) {
                    break;
                }
                if (isSpillable(each) && each.hasWaited(A_WHILE)) {
                    var _ = each.spill();
                }
            }
        }
    }

    private boolean isFree(long bytes, double shareKept) {
        return fits(budget.usedBytes() + bytes, shareKept);
    }

    private boolean fits(long bytes, double shareKept) {
        return bytes <= bytesBeside(shareKept);
    }

    private long bytesBeside(double shareKept) {
        return (long) ((double) budget.capacityBytes() * (1 - shareKept));
    }

    BlockingListener stalls() {
        return stalls;
    }

    SpillFolder folder() {
        return folder;
    }

    void add(ParkedContinuation continuation) {
        parked.add(continuation);
    }

    void remove(ParkedContinuation continuation) {
        parked.remove(continuation);
    }

    @Override
    public void close() {
        closed = true;
    }
}
