package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's way from its opening until it has applied nearly all of its leader's log. A node's replicas go that way one at a
 * time. Together they would take every core, in code that is not compiled yet, from the compilers and from their own appends.
 * Thread-safe.
 *
 * <p>Why this is safe: it only delays applying. Entries are still appended, acknowledged and voted on.
 */
public final class ReplicaCatchUp {
    /** A follower that keeps up is sent its entries a few times a second, and so lacks fewer than this. */
    private static final int NEARLY_ALL_BUT_ENTRIES = 64;

    /** A replica that has no leader, no room, or needs a whole state may apply nothing for long. Its node does not wait for that. */
    private static final Duration STALLED_AFTER = Duration.ofSeconds(3);

    private static final Duration TURN_POLL = Duration.ofMillis(50);

    /** One node's turn. It lapses by itself, so a replica that closes or hangs holds up no other. */
    public static final class Turn {
        private static final Duration LAPSES_AFTER = Duration.ofMillis(300);

        private final MonotonicClock clock;
        private @Nullable ReplicaCatchUp holder;
        private Deadline lapsesAt;

        public Turn(MonotonicClock clock) {
            this.clock = clock;
            lapsesAt = Deadline.after(clock, Duration.ZERO);
        }

        private synchronized boolean tryTake(ReplicaCatchUp replica) {
            if (holder != null && !holder.equals(replica) && !holder.isOver && !lapsesAt.hasPassed()) {
                return false;
            }
            holder = replica;
            lapsesAt = Deadline.after(clock, LAPSES_AFTER);
            return true;
        }
    }

    private final Turn turn;
    private final MonotonicClock clock;
    private volatile long leadersEnd = Long.MAX_VALUE;
    private volatile Deadline stalledAt;
    private volatile boolean isOver;

    ReplicaCatchUp(Turn turn) {
        this.turn = turn;
        clock = turn.clock;
        stalledAt = Deadline.after(clock, STALLED_AFTER);
    }

    /** Notes where the leader's log ends, which may be this replica's own. */
    void aimAt(long lastIndex, long applied) {
        if (!isOver) {
            if (leadersEnd == Long.MAX_VALUE) {
                stalledAt = Deadline.after(clock, STALLED_AFTER);
            }
            leadersEnd = lastIndex;
            endIfNear(applied);
        }
    }

    /** Blocks the applying thread until this entry may be applied, which is at once if anybody needs this replica. */
    void awaitTurnFor(long index, BooleanSupplier isNeeded) {
        endIfNear(index);
        while (!isOver) {
            stalledAt = Deadline.after(clock, STALLED_AFTER);
            if (turn.tryTake(this) || isNeeded.getAsBoolean() || !stalledAt.pause(TURN_POLL)) {
                return;
            }
        }
    }

    boolean isUnderWay() {
        return !isOver && !stalledAt.hasPassed();
    }

    private void endIfNear(long applied) {
        if (leadersEnd - NEARLY_ALL_BUT_ENTRIES <= applied) {
            isOver = true;
        }
    }
}
