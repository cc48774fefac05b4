package dev.driftwood.invocation.memory;

import dev.driftwood.cluster.Budget;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.Supervisor;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Optional;
import java.util.function.LongSupplier;

/** One run's stay on this node: the memory that it has drawn from the budget, and the flag that ends it early. */
public final class Lodger implements Supervisor, AutoCloseable {
    /** Oldest first. */
    static final Comparator<Lodger> BY_AGE = (a, b) -> Long.signum(a.beganAtNanos - b.beganAtNanos);

    private record Drawn(Budget.Lease lease, long bytes) {}

    private final Lodgings lodgings;
    private final long beganAtNanos;
    private final LongSupplier ownersBytes;
    private final Deque<Drawn> drawn = new ArrayDeque<>();
    private long drawnBytes;
    private long spareBytes;
    private volatile boolean cancelled;
    private volatile boolean evicted;

    Lodger(Lodgings lodgings, long beganAtNanos, LongSupplier ownersBytes) {
        this.ownersBytes = ownersBytes;
        this.lodgings = lodgings;
        this.beganAtNanos = beganAtNanos;
    }

    /** The same step, but its continuation and all that follow may be spilled while they wait. */
    public Step park(Step step, LoadedFunction function) {
        if (!(step instanceof Step.Yielded paused)) {
            return step;
        }
        return new Step.Yielded(
                paused.effect(), Parked.of(paused, remainderAt(paused.effect()), function, this, lodgings));
    }

    /** Spilling takes only the continuation out of memory, and neither its effect nor its owner. */
    private long remainderAt(Effect effect) {
        int written =
                effect instanceof Effect.Mutation mutation ? mutation.bytes().size() : 0;
        return HEAP_WEIGHT * (written + ownersBytes.getAsLong());
    }

    /** Takes the bytes only if they are free now. */
    public boolean tryHold(long bytes) {
        return keep(lodgings.tryTake(this, bytes), bytes);
    }

    /** This may wait while others make room. */
    @Override
    public boolean tryReserve(long bytes) {
        return takeSpare(bytes) || keep(lodgings.take(this, bytes), bytes);
    }

    private synchronized boolean takeSpare(long bytes) {
        boolean isEnough = bytes <= spareBytes;
        spareBytes -= isEnough ? bytes : 0;
        return isEnough;
    }

    private synchronized boolean keep(Optional<Budget.Lease> lease, long bytes) {
        if (lease.isPresent()) {
            drawn.push(new Drawn(lease.get(), bytes));
            drawnBytes += bytes;
        }
        return lease.isPresent();
    }

    /** A lease goes back whole or not at all, so what is left over stays here as spare. */
    @Override
    public synchronized void release(long bytes) {
        spareBytes += bytes;
        for (var each = drawn.iterator(); each.hasNext() && spareBytes > 0; ) {
            Drawn next = each.next();
            if (next.bytes() <= spareBytes) {
                each.remove();
                next.lease().close();
                spareBytes -= next.bytes();
                drawnBytes -= next.bytes();
            }
        }
    }

    synchronized long bytes() {
        return drawnBytes;
    }

    @Override
    public boolean isCancelled() {
        return cancelled;
    }

    /** Whether it had to end because others had the memory, though it would have fitted by itself. */
    public boolean wasEvicted() {
        return evicted;
    }

    void evict() {
        evicted = true;
        cancel();
    }

    public void cancel() {
        cancelled = true;
    }

    @Override
    public synchronized void close() {
        release(drawnBytes - spareBytes);
    }
}
