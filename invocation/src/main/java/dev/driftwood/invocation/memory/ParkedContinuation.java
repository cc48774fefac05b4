package dev.driftwood.invocation.memory;

import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A continuation that another thread may move to disk at any moment while it waits. Its owner cannot tell. */
final class ParkedContinuation implements Continuation {
    private static final Logger log = LoggerFactory.getLogger(ParkedContinuation.class);

    private sealed interface State {}

    private record InMemory(Continuation rest) implements State {}

    /** @param remainder pays for what stays in memory all the same */
    private record OnDisk(SpillFolder.Spill spill, Budget.Lease remainder) implements State {}

    /** A stalled disk has it. */
    private record Lost() implements State {}

    /** Resumed or closed. */
    private record Gone() implements State {}

    private final Effect pending;
    private final LoadedFunction function;
    private final GuestMemoryLease lease;
    private final GuestMemoryPool guestMemoryPool;
    private final ResourceUsage usage;
    private final Optional<Duration> cpuLeft;
    private final long residentBytes;
    private final long remainderBytes;
    private final long parkedAt = System.nanoTime();
    private final ReentrantLock lock = new ReentrantLock();
    private State state;

    private ParkedContinuation(
            Step.Yielded step,
            long remainderBytes,
            LoadedFunction function,
            GuestMemoryLease lease,
            GuestMemoryPool guestMemoryPool) {
        Continuation rest = step.rest();
        pending = step.effect();
        this.remainderBytes = remainderBytes;
        this.function = function;
        this.lease = lease;
        this.guestMemoryPool = guestMemoryPool;
        usage = rest.usage();
        cpuLeft = rest.cpuLeft();
        residentBytes = rest.residentBytes();
        state = new InMemory(rest);
    }

    /** @param remainderBytes the cost of what its owner keeps in memory while it waits, such as the bytes of a write */
    static ParkedContinuation of(
            Step.Yielded step,
            long remainderBytes,
            LoadedFunction function,
            GuestMemoryLease lease,
            GuestMemoryPool guestMemoryPool) {
        var parked = new ParkedContinuation(step, remainderBytes, function, lease, guestMemoryPool);
        guestMemoryPool.add(parked);
        return parked;
    }

    long remainderBytes() {
        return remainderBytes;
    }

    boolean hasWaited(Duration time) {
        return System.nanoTime() - parkedAt > time.toNanos();
    }

    /**
     * Gives its memory back, unless its owner is using it, its remainder cannot be paid for, or the disk has no room.
     * It never waits for the owner, and the owner waits for it no longer than it does for the disk.
     */
    boolean spill() {
        if (!lock.tryLock()) {
            return false;
        }
        try {
            if (!(state instanceof InMemory(var rest))) {
                return false;
            }
            Optional<Budget.Lease> remainder = guestMemoryPool.tryTakeRemainder(remainderBytes);
            return remainder.isPresent() && moveToDisk(rest, remainder.get());
        } finally {
            lock.unlock();
        }
    }

    /** Spills it, after any other thread that is at it. Returns its file, which lasts until it is resumed or closed. Only its owner may call this. */
    Optional<SpillFolder.Spill> spillForOwner() {
        lock.lock();
        try {
            var _ = spill();
            return state instanceof OnDisk(var spill, var _) ? Optional.of(spill) : Optional.empty();
        } finally {
            lock.unlock();
        }
    }

    private boolean moveToDisk(Continuation rest, Budget.Lease remainder) {
        guestMemoryPool.remove(this);
        try {
            state = new OnDisk(guestMemoryPool.folder().write(rest), remainder);
        } catch (SpillFolder.StalledWriteException e) {
            remainder.close();
            log.warn("A continuation is lost, and will be computed again: {}", e.getMessage());
            state = new Lost();
            return false;
        } catch (IOException e) {
            remainder.close();
            log.debug("A continuation stays in memory: {}", e.getMessage());
            return false;
        }
        rest.close();
        return true;
    }

    @Override
    public Step resume(EffectAnswer answer) {
        State was = takeOut();
        lease.handAnswerOver();
        Step step = switch (was) {
            case InMemory(var rest) -> rest.resume(answer);
            case OnDisk(var spill, var _) -> {
                Step restored = restore(spill);
                yield restored instanceof Step.Yielded copy
                        ? copy.requireAt(pending).rest().resume(answer)
                        : restored;
            }
            case Lost() -> Step.Abandoned.OUT_OF_BUDGET;
            case Gone() -> throw used();
        };
        return lease.park(step, function);
    }

    private Step restore(SpillFolder.Spill spill) {
        try (spill;
                var _ = guestMemoryPool.stalls().begin()) {
            return function.restore(spill.read(), lease);
        } catch (UncheckedIOException | InvalidContinuationException e) {
            log.warn("A spilled continuation is lost, and will be computed again: {}", e.getMessage());
            return Step.Abandoned.OUT_OF_BUDGET;
        }
    }

    @Override
    public long estimatedBytes() {
        return either(Continuation::estimatedBytes, spill -> (long) spill.bytes());
    }

    @Override
    public long roughBytes() {
        return either(Continuation::roughBytes, spill -> (long) spill.bytes());
    }

    @Override
    public int encodedBytes() {
        return either(Continuation::encodedBytes, SpillFolder.Spill::bytes);
    }

    @Override
    public void encodeTo(MemorySegment target) {
        var _ = either(
                rest -> {
                    rest.encodeTo(target);
                    return target;
                },
                spill -> {
                    try {
                        spill.read().copy(0, target.asSlice(0, spill.bytes()));
                        return target;
                    } catch (UncheckedIOException e) {
                        throw new IllegalStateException("a spilled continuation is lost", e);
                    }
                });
    }

    @Override
    public long residentBytes() {
        return residentBytes;
    }

    @Override
    public ResourceUsage usage() {
        return usage;
    }

    @Override
    public Optional<Duration> cpuLeft() {
        return cpuLeft;
    }

    @Override
    public void close() {
        switch (takeOut()) {
            case InMemory(var rest) -> rest.close();
            case OnDisk(var spill, var _) -> spill.close();
            case Lost(), Gone() -> {}
        }
    }

    private State takeOut() {
        lock.lock();
        try {
            guestMemoryPool.remove(this);
            State was = state;
            state = new Gone();
            if (was instanceof OnDisk(var _, var remainder)) {
                remainder.close();
            }
            return was;
        } finally {
            lock.unlock();
        }
    }

    private <T> T either(Function<Continuation, T> inMemory, Function<SpillFolder.Spill, T> onDisk) {
        lock.lock();
        try {
            return switch (state) {
                case InMemory(var rest) -> inMemory.apply(rest);
                case OnDisk(var spill, var _) -> onDisk.apply(spill);
                case Lost() -> throw new IllegalStateException("a spilled continuation is lost");
                case Gone() -> throw used();
            };
        } finally {
            lock.unlock();
        }
    }

    private static IllegalStateException used() {
        return new IllegalStateException("a continuation can be used only once");
    }
}
