package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.store.commit.ChangeSet;
import java.util.Optional;

/** What one commit holds beside its attempt's overlay, drawn from the functions' budget. One thread uses it. */
final class CommitMemory implements ChangeSet.Memory, AutoCloseable {
    /** A commit that keeps the metadata of one object never waits for memory. */
    private static final int UNCHARGED_BYTES = 48 << 10;

    /** It is thrown before anything has been sent. */
    static final class NoRoom extends RuntimeException {
        NoRoom() {
            super(null, null, false, false);
        }
    }

    private final Optional<GuestMemoryLease> lease;
    private long heldBytes;
    private long paidBytes;

    CommitMemory(Optional<GuestMemoryLease> lease) {
        this.lease = lease;
    }

    @Override
    public void take(long bytes) {
        heldBytes += bytes;
        long more = RunSupervisor.HEAP_WEIGHT * Math.max(0, heldBytes - UNCHARGED_BYTES) - paidBytes;
        if (more < 0) {
            lease.ifPresent(held -> held.release(-more));
        } else if (more > 0 && !lease.map(held -> held.tryReserve(more)).orElse(true)) {
            throw new NoRoom();
        }
        paidBytes += more;
    }

    @Override
    public void close() {
        take(-heldBytes);
    }
}
