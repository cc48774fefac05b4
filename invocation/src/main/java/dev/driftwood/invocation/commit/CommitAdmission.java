package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.home.InvocationDeadline;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets one node's large commits begin a few at a time, in the order of their arrival. If a whole burst advanced together, each
 * round would stay open until nearly all had been staged. A commit's cost is known exactly before it is planned, so this needs
 * no estimate. Thread-safe.
 */
final class CommitAdmission {
    /** Costs are in commands to shards. One that carries so many keys counts twice. */
    private static final int KEYS_FOR_A_COMMAND = 16;

    /** A commit of at most this cost never waits, so no burst of large ones delays it. */
    private static final int SMALL_COST = 4;

    static final int MAX_RUNNING_COST = 96;
    static final int MAX_WAITING_COST = 4 * MAX_RUNNING_COST;

    interface Permit extends AutoCloseable {
        @Override
        void close();
    }

    private final Semaphore running = new Semaphore(MAX_RUNNING_COST, true);
    private final AtomicInteger waitingCost = new AtomicInteger();

    /**
     * Waits for the commit's turn. Returns nothing if that has come too late, or if too much is waiting already and its invocation
     * can still be refused.
     */
    Optional<Permit> admit(int shards, int keys, boolean isAccepted) {
        int cost = Math.min(shards + keys / KEYS_FOR_A_COMMAND, MAX_RUNNING_COST);
        if (cost <= SMALL_COST) {
            return Optional.of(() -> {});
        }
        try {
            boolean mayWait = waitingCost.addAndGet(cost) <= MAX_WAITING_COST || isAccepted;
            return mayWait && running.tryAcquire(cost, InvocationDeadline.GIVE_UP_AFTER.toNanos(), TimeUnit.NANOSECONDS)
                    ? Optional.of(() -> running.release(cost))
                    : Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        } finally {
            waitingCost.addAndGet(-cost);
        }
    }
}
