package dev.driftwood.invocation.host;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.memory.BlockingListener;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes the copies of a fork's parent, for one thread. The first few are restored from its encoded form. The rest share the pages of
 * one such copy, which costs each a new sandbox but no time for the heap.
 */
final class ForkedHeap implements AutoCloseable {
    /** Copying this much takes about a tenth of a second. */
    private static final long MOST_COPIED_BYTES = 256 << 20;

    /** A smaller heap is copied in less time than a sandbox is made. */
    private static final long LEAST_SHARED_BYTES = 8 << 20;

    private final Function<RunSupervisor, Step> restore;
    private final long encodedBytes;
    private final GuestMemoryLease sharedLease;
    private final BlockingListener.Stall awaiting;
    private Optional<Runnable> freeEncoded;
    private @Nullable Continuation shared;
    private long copiedBytes;

    /** @param freeEncoded absent if the encoded form is on disk, for want of room for a second heap */
    ForkedHeap(
            Function<RunSupervisor, Step> restore,
            long encodedBytes,
            GuestMemoryLease parent,
            Optional<Runnable> freeEncoded) {
        this.restore = restore;
        this.encodedBytes = encodedBytes;
        this.freeEncoded = freeEncoded;
        sharedLease = parent.newTask(() -> 0);
        awaiting = sharedLease.awaitTasks();
    }

    Step copyFor(RunSupervisor task) {
        if (freeEncoded.isPresent()
                && encodedBytes >= LEAST_SHARED_BYTES
                && copiedBytes >= MOST_COPIED_BYTES
                && restore.apply(sharedLease) instanceof Step.Yielded paused) {
            shared = paused.rest();
            dropEncoded();
        }
        copiedBytes += encodedBytes;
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
