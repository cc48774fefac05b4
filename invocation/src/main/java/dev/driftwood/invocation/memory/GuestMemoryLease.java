package dev.driftwood.invocation.memory;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One run's stay on this node: the memory that it has drawn from the budget, and the flag that ends it early. */
public final class GuestMemoryLease implements RunSupervisor, AutoCloseable {
    /** Oldest first. The tasks of a fork come right after their parent, in the order in which they were started. */
    static final Comparator<GuestMemoryLease> BY_AGE = Comparator.<GuestMemoryLease, GuestMemoryLease>comparing(
                    GuestMemoryLease::head, (a, b) -> Long.signum(a.beganAtNanos - b.beganAtNanos))
            .thenComparingLong(lodger -> lodger.head().serial)
            .thenComparingLong(lodger -> lodger.serial);

    private static final AtomicLong SERIALS = new AtomicLong();

    public record Excess(long neededBytes, long mostBytes) {}

    private record Drawn(Budget.Lease lease, long bytes) {}

    private final GuestMemoryPool guestMemoryPool;
    private final long beganAtNanos;
    private final long serial = SERIALS.getAndIncrement();
    private final @Nullable GuestMemoryLease parent;
    private final LongSupplier ownersBytes;
    private final Deque<Drawn> drawn = new ArrayDeque<>();
    private long drawnBytes;
    private long spareBytes;
    private long answerBytes;
    private long outcomeBytes;
    private volatile long bufferBytes;
    private volatile long keptForTasksBytes;
    private volatile @Nullable Excess excess;
    private volatile boolean cancelled;
    private volatile BooleanSupplier mayBeRefused = () -> false;
    private volatile boolean evicted;
    private volatile boolean hasLackedMemory;

    GuestMemoryLease(
            GuestMemoryPool guestMemoryPool,
            long beganAtNanos,
            @Nullable GuestMemoryLease parent,
            LongSupplier ownersBytes) {
        this.parent = parent;
        this.ownersBytes = ownersBytes;
        this.guestMemoryPool = guestMemoryPool;
        this.beganAtNanos = beganAtNanos;
    }

    /** For a task of this run's fork, which ends with this run. */
    public GuestMemoryLease newTask(LongSupplier ownersBytes) {
        return new GuestMemoryLease(guestMemoryPool, beganAtNanos, this, ownersBytes);
    }

    /** The run whose fork this belongs to, or else itself. */
    GuestMemoryLease head() {
        return parent == null ? this : parent;
    }

    /** Until this is closed, its memory will not come free unless its tasks get theirs, on whichever node they are. */
    public BlockingListener.Stall awaitTasks() {
        return guestMemoryPool.awaitTasks(this);
    }

    /** Moves a continuation that was {@linkplain #park parked} to disk, if that has room. Its bytes last until it is resumed or closed. */
    public static Optional<ContinuationBytes> spill(Continuation rest) {
        return rest instanceof ParkedContinuation parked
                ? parked.spillForOwner().map(SpillFolder.Spill::read)
                : Optional.empty();
    }

    /** So much of its memory cannot be spilled before the tasks of its present fork have ended. */
    public void keepsForTasks(long bytes) {
        keptForTasksBytes = bytes;
    }

    /** What would be taken even if its call had the node to itself. */
    long bytesWhenAlone() {
        return tiedBytes() + (parent == null ? 0 : parent.bytesBesideATask());
    }

    private synchronized long bytesBesideATask() {
        return keptForTasksBytes + answerBytes;
    }

    /** Present if it was refused more memory than this node could ever give one call. */
    public Optional<Excess> excess() {
        return Optional.ofNullable(excess);
    }

    void noteExcess(Excess noted) {
        excess = noted;
    }

    /** The same step, but its continuation and all that follow may be spilled while they wait. */
    public Step park(Step step, LoadedFunction function) {
        if (!(step instanceof Step.Yielded paused)) {
            return step;
        }
        return new Step.Yielded(
                paused.effect(),
                ParkedContinuation.of(paused, remainderAt(paused.effect()), function, this, guestMemoryPool));
    }

    /** Spilling takes only the continuation out of memory, and neither its effect nor its owner. */
    private long remainderAt(Effect effect) {
        int written = switch (effect) {
            case Effect.Mutation mutation -> mutation.bytes().size();
            case Effect.Fetch fetch -> fetch.body().size();
            default -> 0;
        };
        return HEAP_WEIGHT * (written + ownersBytes.getAsLong());
    }

    /** Takes the bytes only if they are free now. */
    public boolean tryHold(long bytes) {
        return keep(guestMemoryPool.tryTake(this, bytes), bytes);
    }

    /** This may wait while others make room. */
    @Override
    public boolean tryReserve(long bytes) {
        return takeSpare(bytes) || keep(guestMemoryPool.take(this, bytes), bytes);
    }

    /**
     * Pays for a part of the next answer, which is on the heap already. So it does not wait, and may use the shares that are kept
     * free. The run takes it over when it is resumed.
     */
    public synchronized boolean tryHoldForAnswer(long bytes) {
        long weighed = HEAP_WEIGHT * bytes;
        boolean isHeld = takeSpare(weighed) || keep(guestMemoryPool.tryTakeRemainder(weighed), weighed);
        answerBytes += isHeld ? weighed : 0;
        return isHeld;
    }

    /**
     * Pays for an outcome of this size, in place of any earlier one, until this is closed. The run has just given its memory back,
     * and the outcome is on the heap already, so this does not wait. If there is no room, the run counts as evicted.
     */
    public synchronized boolean tryHoldOutcome(long bytes) {
        long more = HEAP_WEIGHT * bytes - outcomeBytes;
        if (more <= 0) {
            release(-more);
        } else if (!keep(guestMemoryPool.tryTakeRemainder(more), more)) {
            evict();
            return false;
        }
        outcomeBytes += more;
        guestMemoryPool.countOutcomes(more);
        return true;
    }

    /** Whether it holds an outcome, and outcomes that wait for their commits hold too much of the budget. */
    public synchronized boolean holdsOneOfTooManyOutcomes() {
        return outcomeBytes > 0 && guestMemoryPool.hasTooManyOutcomes();
    }

    /** Waits, as for more memory, until it uses none of the shares that are kept free. */
    public boolean awaitRoom() {
        return guestMemoryPool.take(this, 0).isPresent();
    }

    /** What was reserved for the answer becomes spare, so the run need not wait for it again to keep a copy. */
    synchronized void handAnswerOver() {
        spareBytes += answerBytes;
        answerBytes = 0;
    }

    /** Its owner has leased this much for a read, which like its own memory stays taken for as long as it waits. */
    public void holdsBuffer(long bytes) {
        bufferBytes = bytes;
    }

    /** All that stays taken while it waits. */
    long tiedBytes() {
        return bytes() + bufferBytes;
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
            guestMemoryPool.countDrawn(bytes);
        }
        return lease.isPresent();
    }

    /** What is spare goes back too. Which lease paid for which bytes does not matter, so the last may go back in part. */
    @Override
    public synchronized void release(long bytes) {
        spareBytes += bytes;
        while (spareBytes > 0 && !drawn.isEmpty()) {
            Drawn next = drawn.pop();
            long returned = Math.min(next.bytes(), spareBytes);
            long kept = next.bytes() - returned;
            if (kept == 0) {
                next.lease().close();
            } else {
                next.lease().shrinkTo(kept);
                drawn.push(new Drawn(next.lease(), kept));
            }
            spareBytes -= returned;
            drawnBytes -= returned;
            guestMemoryPool.countDrawn(-returned);
        }
    }

    /** Whether nobody can be waiting for memory that it has. */
    public boolean holdsNothing() {
        return tiedBytes() == 0;
    }

    synchronized long bytes() {
        return drawnBytes;
    }

    @Override
    public boolean isCancelled() {
        return cancelled || (parent != null && parent.cancelled);
    }

    /** Whether it had to end because others had the memory, though it would have fitted by itself. */
    public boolean wasEvicted() {
        return evicted;
    }

    /** Whether it or a task of its fork has had to wait for others' memory, or it holds one of many outcomes. */
    public synchronized boolean hasMetShortage() {
        return hasLackedMemory || (outcomeBytes > 0 && guestMemoryPool.hasManyOutcomes());
    }

    /** While that holds, an eviction only has its call refused. */
    public void refusableWhile(BooleanSupplier condition) {
        mayBeRefused = condition;
    }

    boolean mayBeRefused() {
        return mayBeRefused.getAsBoolean();
    }

    void noteLackOfMemory() {
        head().hasLackedMemory = true;
    }

    boolean hasLackedMemory() {
        return head().hasLackedMemory;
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
        var _ = tryHoldOutcome(0);
        release(drawnBytes - spareBytes);
        guestMemoryPool.forget(this);
    }
}
