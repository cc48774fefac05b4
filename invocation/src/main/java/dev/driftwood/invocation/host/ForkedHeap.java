package dev.driftwood.invocation.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.memory.BlockingListener;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes the copies of a fork's parent, for one thread. They are restored from its encoded form until the fork runs short of time. The
 * rest share the pages of one such copy. That takes no time for the heap, but a task is charged a fault for each page that it writes.
 */
final class ForkedHeap implements AutoCloseable {
    private static final Duration TIME_TO_COPY = InvocationDeadline.GIVE_UP_AFTER.dividedBy(2);

    /** A smaller heap is copied in less time than a sandbox is made. */
    private static final long LEAST_SHARED_BYTES = 8 << 20;

    private final Function<RunSupervisor, Step> restore;
    private final long encodedBytes;
    private final Deadline sharesFrom;
    private final GuestMemoryLease sharedLease;
    private final BlockingListener.Stall awaiting;
    private Optional<Runnable> freeEncoded;
    private @Nullable Continuation shared;

    /** @param freeEncoded absent if the encoded form is on disk, for want of room for a second heap */
    ForkedHeap(
            Function<RunSupervisor, Step> restore,
            long encodedBytes,
            GuestMemoryLease parent,
            MonotonicClock clock,
            Optional<Runnable> freeEncoded) {
        this.restore = restore;
        sharesFrom = Deadline.after(clock, TIME_TO_COPY);
        this.encodedBytes = encodedBytes;
        this.freeEncoded = freeEncoded;
        sharedLease = parent.newTask(() -> 0);
        awaiting = sharedLease.awaitTasks();
    }

    Step copyFor(RunSupervisor task) {
        if (freeEncoded.isPresent()
                && encodedBytes >= LEAST_SHARED_BYTES
                && sharesFrom.hasPassed()
                && restore.apply(sharedLease) instanceof Step.Yielded paused) {
            shared = paused.rest();
            dropEncoded();
        }
        return shared == null ? restore.apply(task) : shared.copy(task);
    }

    boolean canShare() {
        return shared != null || freeEncoded.isPresent();
    }

    private void dropEncoded() {
        freeEncoded.ifPresent(Runnable::run);
        freeEncoded = Optional.empty();
    }

    @Override
    public void close() {
        dropEncoded();
        if (shared != null) {
            shared.close();
        }
        awaiting.close();
        sharedLease.close();
    }
}
