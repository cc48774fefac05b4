package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets a slow disk's replicas catch up one append at a time. A disk serves its writes in order, so a vote or a commit that needs
 * this one would otherwise wait behind an append of every group that does not. Thread-safe.
 *
 * <p>Why this is safe: it only delays or drops messages.
 */
public final class CatchUpQueue {
    @FunctionalInterface
    interface Append<T> {
        T run() throws CallFailed, IOException;
    }

    private final BooleanSupplier isDiskSlow;
    private final Semaphore turn = new Semaphore(1, true);

    public CatchUpQueue(BooleanSupplier isDiskSlow) {
        this.isDiskSlow = isDiskSlow;
    }

    <T> T run(Deadline deadline, Append<T> append) throws CallFailed, IOException {
        if (!isDiskSlow.getAsBoolean()) {
            return append.run();
        }
        if (!awaitTurn(deadline.remainingNanos())) {
            throw CallFailed.Refused.busy("this disk is slow, and other replicas are catching up");
        }
        try {
            return append.run();
        } finally {
            turn.release();
        }
    }

    private boolean awaitTurn(long nanos) {
        try {
            return turn.tryAcquire(nanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
