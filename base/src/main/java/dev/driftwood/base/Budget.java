package dev.driftwood.base;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A number of bytes that a queue, cache or buffer pool may hold. Take from it before allocating, and close the lease
 * when the memory is free. Waiters are served in order, so small requests cannot starve a large one. Thread-safe.
 *
 * <p>A budget for clients has two more rules, because a client decides how long its bytes are held. Strangers together get
 * only a part of it. And when it has no room, it evicts the {@link BudgetOwner}s that make no progress, though never one with
 * a key for the sake of a stranger. What they held is lent out again at once, but is in memory until they close their leases,
 * which takes a busy node a while. So it evicts nobody more while that is a large part of it.
 */
public final class Budget {
    /** Amounts are rounded up to this, which lets an {@code int} count two tebibytes. */
    private static final int UNIT_BYTES = 1024;

    /** How often a waiter looks for borrowers that have become overdue. */
    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(500);

    /** Evicted borrowers may still hold the capacity divided by this, and one more lease. */
    private static final int CAPACITY_OVER_LEAVING = 2;

    private final String name;
    private final int capacityUnits;
    private final Semaphore freeUnits;
    private final @Nullable Budget whole;

    /** The open leases that have a borrower. Null unless this budget is for clients. */
    private final @Nullable Set<Lease> borrowed;

    /** What evicted borrowers have yet to let go of. */
    private final AtomicInteger leavingUnits = new AtomicInteger();

    private @Nullable Budget strangers;

    public Budget(String name, long capacityBytes) {
        this(name, capacityBytes, null, false);
    }

    private Budget(String name, long capacityBytes, @Nullable Budget whole, boolean isForClients) {
        this.name = name;
        this.whole = whole;
        this.capacityUnits = Math.toIntExact(Math.ceilDiv(capacityBytes, UNIT_BYTES));
        this.freeUnits = new Semaphore(capacityUnits, true);
        this.borrowed = isForClients ? ConcurrentHashMap.newKeySet() : null;
    }

    /** A budget for clients, of which strangers may hold at most {@code strangersBytes}. */
    public static Budget forClients(String name, long capacityBytes, long strangersBytes) {
        return new Budget(name, capacityBytes, null, true).limitingStrangers(strangersBytes);
    }

    /** A limit on how much of this budget some of its users may hold together. It sets nothing aside for them. */
    public Budget part(String partName, long mostBytes) {
        return new Budget(partName, mostBytes, this, borrowed != null);
    }

    /** A part of which strangers may hold at most {@code strangersBytes}. */
    public Budget part(String partName, long mostBytes, long strangersBytes) {
        return part(partName, mostBytes).limitingStrangers(strangersBytes);
    }

    private Budget limitingStrangers(long mostBytes) {
        strangers = mostBytes < capacityBytes() ? part(name + " of strangers", mostBytes) : null;
        return this;
    }

    /** Takes the bytes if they are free now, even ahead of waiters. Never blocks. */
    public Optional<Lease> tryTake(long bytes) {
        return tryTake(bytes, currentBorrower());
    }

    /** Like {@link #tryTake(long)}, for a borrower whose thread this may not be. */
    public Optional<Lease> tryTake(long bytes, @Nullable BudgetOwner borrower) {
        return take(bytes, borrower, (budget, units) -> budget.tryAcquire(units, borrower));
    }

    /** Waits for the bytes. Empty at the deadline or on an interrupt, and at once if they could never fit. */
    public Optional<Lease> take(long bytes, Deadline deadline) {
        BudgetOwner borrower = currentBorrower();
        return take(bytes, borrower, (budget, units) -> budget.acquire(units, borrower, deadline));
    }

    public String name() {
        return name;
    }

    public long capacityBytes() {
        return (long) capacityUnits * UNIT_BYTES;
    }

    public long usedBytes() {
        return (long) (capacityUnits - freeUnits.availablePermits()) * UNIT_BYTES;
    }

    public long bytesUsedByStrangers() {
        return strangers == null ? 0 : strangers.usedBytes();
    }

    private @Nullable BudgetOwner currentBorrower() {
        return borrowed == null ? null : BudgetOwner.current();
    }

    private Optional<Lease> take(long bytes, @Nullable BudgetOwner borrower, BiPredicate<Budget, Integer> acquire) {
        if (!fits(bytes)) {
            return Optional.empty();
        }
        Budget from = strangers != null && borrower != null && borrower.isStranger() ? strangers : this;
        return from.lease(Math.min(units(bytes), from.capacityUnits), borrower, acquire);
    }

    /** A part gives its units back unless it also gets them from the whole. */
    private Optional<Lease> lease(int units, @Nullable BudgetOwner borrower, BiPredicate<Budget, Integer> acquire) {
        if (units > capacityUnits || !acquire.test(this, units)) {
            return Optional.empty();
        }
        Lease ofWhole =
                whole == null ? null : whole.lease(units, borrower, acquire).orElse(null);
        if (whole != null && ofWhole == null) {
            freeUnits.release(units);
            return Optional.empty();
        }
        var lease = new Lease(units, ofWhole, borrower);
        if (borrowed != null && borrower != null) {
            borrowed.add(lease);
        }
        return Optional.of(lease);
    }

    private boolean tryAcquire(int units, @Nullable BudgetOwner borrower) {
        while (!freeUnits.tryAcquire(units)) {
            if (!evictOneFor(borrower)) {
                return false;
            }
        }
        return true;
    }

    private boolean acquire(int units, @Nullable BudgetOwner borrower, Deadline deadline) {
        try {
            do {
                for (boolean mayEvict = true; mayEvict && freeUnits.availablePermits() < units; ) {
                    mayEvict = evictOneFor(borrower);
                }
                Deadline turn = borrowed == null ? deadline : deadline.atMost(EVICTION_INTERVAL);
                if (freeUnits.tryAcquire(units, turn.remainingNanos(), NANOSECONDS)) {
                    return true;
                }
            } while (!deadline.hasPassed());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    /** Evicts the borrower that has wasted the most, in bytes times seconds. Returns false if none is overdue. */
    private boolean evictOneFor(@Nullable BudgetOwner taker) {
        if (borrowed == null || leavingUnits.get() > capacityUnits / CAPACITY_OVER_LEAVING) {
            return false;
        }
        boolean sparesKeys = taker != null && taker.isStranger();
        Lease worst = null;
        double mostWaste = 0;
        for (Lease lease : borrowed) {
            BudgetOwner holder = Objects.requireNonNull(lease.borrower);
            double waste = (double) holder.overdueNanos() * lease.units.get();
            if (waste > mostWaste && !holder.equals(taker) && (!sparesKeys || holder.isStranger())) {
                worst = lease;
                mostWaste = waste;
            }
        }
        if (worst != null) {
            worst.takeBack();
            Objects.requireNonNull(worst.borrower).evict();
        }
        return worst != null;
    }

    private boolean fits(long bytes) {
        return bytes <= capacityBytes();
    }

    private static int units(long bytes) {
        return (int) Math.ceilDiv(bytes, UNIT_BYTES);
    }

    /** Bytes that were taken. Any thread may close it, any number of times. */
    public final class Lease implements AutoCloseable {
        private final AtomicInteger units;
        private final @Nullable Lease ofWhole;
        private final @Nullable BudgetOwner borrower;
        private int takenBackUnits;

        private Lease(int units, @Nullable Lease ofWhole, @Nullable BudgetOwner borrower) {
            this.borrower = borrower;
            this.units = new AtomicInteger(units);
            this.ofWhole = ofWhole;
        }

        /** Gives back all but so many bytes, which nobody else can take meanwhile. */
        public void shrinkTo(long bytes) {
            int kept = units(Math.min(bytes, capacityBytes()));
            freeUnits.release(Math.max(0, units.getAndAccumulate(kept, Math::min) - kept));
            if (ofWhole != null) {
                ofWhole.shrinkTo(bytes);
            }
        }

        @Override
        public void close() {
            if (borrowed != null) {
                synchronized (this) {
                    borrowed.remove(this);
                    leavingUnits.addAndGet(-takenBackUnits);
                    takenBackUnits = 0;
                }
            }
            freeUnits.release(units.getAndSet(0));
            if (ofWhole != null) {
                ofWhole.close();
            }
        }

        /** Frees its units for others, though its borrower holds them until it closes it. */
        private synchronized void takeBack() {
            if (borrowed != null && borrowed.remove(this)) {
                takenBackUnits = units.getAndSet(0);
                leavingUnits.addAndGet(takenBackUnits);
                freeUnits.release(takenBackUnits);
                if (ofWhole != null) {
                    ofWhole.takeBack();
                }
            }
        }
    }
}
