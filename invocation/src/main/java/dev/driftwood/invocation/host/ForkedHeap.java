package dev.driftwood.invocation.host;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.memory.BlockingListener;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the copies of a fork's parent, for one thread. They are restored from its encoded form until the call runs short of time. The
 * rest share the pages of one such copy. That takes no time for the heap, but a task is charged a fault for each page that it writes.
 */
final class ForkedHeap implements AutoCloseable {
    private static final Duration TIME_KEPT_FOR_SHARING = InvocationDeadline.GIVE_UP_AFTER.dividedBy(2);

    /** A smaller heap is copied in less time than a sandbox is made. */
    private static final long LEAST_SHARED_BYTES = 8 << 20;

    private final Function<RunSupervisor, Step> restore;
    private final long encodedBytes;
    private final Supplier<Duration> timeLeft;
    private final GuestMemoryLease sharedLease;
    private final BlockingListener.Stall awaiting;
    private Optional<Runnable> freeEncoded;
    private @Nullable Continuation shared;

    /** @param freeEncoded absent if the encoded form is on disk, for want of room for a second heap */
    ForkedHeap(
            Function<RunSupervisor, Step> restore,
            long encodedBytes,
            GuestMemoryLease parent,
            Supplier<Duration> timeLeft,
            Optional<Runnable> freeEncoded) {
        this.restore = restore;
        this.timeLeft = timeLeft;
        this.encodedBytes = encodedBytes;
        this.freeEncoded = freeEncoded;
        sharedLease = parent.newTask(() -> 0);
        awaiting = sharedLease.awaitTasks();
    }

    Step copyFor(RunSupervisor task) {
        if (freeEncoded.isPresent()
                && encodedBytes >= LEAST_SHARED_BYTES
                && timeLeft.get().compareTo(TIME_KEPT_FOR_SHARING) < 0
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
