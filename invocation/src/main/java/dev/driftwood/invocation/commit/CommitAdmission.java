package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.home.InvocationDeadline;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets one node's large commits begin a few at a time, in the order of their arrival. If a whole burst advanced together, each
 * round would stay open until nearly all had been staged. A commit's cost is known exactly before it is planned, so this needs
 * no estimate. Thread-safe.
 *
 * <p>Large endings queue likewise. Each is copied several times on its way to the log, and this bounds those copies.
 */
final class CommitAdmission {
    /** Costs are in commands to shards. One that carries so many keys counts twice. */
    private static final int KEYS_FOR_A_COMMAND = 16;

    /** A commit of at most this cost never waits, so no burst of large ones delays it. */
    private static final int SMALL_COST = 4;

    static final int MAX_RUNNING_COST = 96;
    static final int MAX_WAITING_COST = 4 * MAX_RUNNING_COST;

    /** The call's other charges cover the copies of such an ending. */
    static final int SMALL_ENDING_BYTES = 16 << 10;

    /** As much as one leader lets wait for its log. */
    static final int MAX_RUNNING_ENDING_BYTES = 4 << 20;

    static final int MAX_WAITING_ENDING_BYTES = 48 << 20;

    interface Permit extends AutoCloseable {
        @Override
        void close();
    }

    private final CostQueue commands = new CostQueue(SMALL_COST, MAX_RUNNING_COST, MAX_WAITING_COST);
    private final CostQueue endings =
            new CostQueue(SMALL_ENDING_BYTES, MAX_RUNNING_ENDING_BYTES, MAX_WAITING_ENDING_BYTES);

    /**
     * Waits for the commit's turn. Returns nothing if that has come too late, or if too much is waiting already and its invocation
     * can still be refused.
     */
    Optional<Permit> admit(int shards, int keys, boolean isAccepted) {
        return commands.admit(shards + keys / KEYS_FOR_A_COMMAND, isAccepted);
    }

    /** As {@link #admit}. A commit that needs both permits takes this one last. */
    Optional<Permit> admitEnding(int bytes, boolean isAccepted) {
        return endings.admit(bytes, isAccepted);
    }

    private static final class CostQueue {
        private final int smallCost;
        private final int maxRunningCost;
        private final int maxWaitingCost;
        private final Semaphore running;
        private final AtomicLong waitingCost = new AtomicLong();

        CostQueue(int smallCost, int maxRunningCost, int maxWaitingCost) {
            this.smallCost = smallCost;
            this.maxRunningCost = maxRunningCost;
            this.maxWaitingCost = maxWaitingCost;
            running = new Semaphore(maxRunningCost, true);
        }

        Optional<Permit> admit(int wholeCost, boolean isAccepted) {
            int cost = Math.min(wholeCost, maxRunningCost);
            if (cost <= smallCost) {
                return Optional.of(() -> {});
            }
            try {
                boolean mayWait = waitingCost.addAndGet(cost) <= maxWaitingCost || isAccepted;
                return mayWait
                                && running.tryAcquire(
                                        cost, InvocationDeadline.GIVE_UP_AFTER.toNanos(), TimeUnit.NANOSECONDS)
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
}
