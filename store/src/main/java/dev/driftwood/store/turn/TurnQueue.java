package dev.driftwood.store.turn;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.commit.KeyTurn;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Place;
import dev.driftwood.store.wire.PlaceRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One key's turns, in the order in which they were asked for. Thread-safe. */
final class TurnQueue {
    /** Only the first in the queue looks, and only at this node's own replica. */
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(1);

    private final ReentrantLock firstInQueue = new ReentrantLock(true);
    private final LongSupplier lastVersionHere;
    private final AppendLine appends = new AppendLine();
    private final Set<Long> waiting = ConcurrentHashMap.newKeySet();
    private volatile Optional<Grant> current = Optional.empty();

    private record Grant(long holder, long version, Deadline leaseEnd) {}

    TurnQueue(LongSupplier lastVersionHere) {
        this.lastVersionHere = lastVersionHere;
    }

    /**
     * @param look finds the state of the key from which the turn starts
     * @return that state, or nothing if the turn did not come in time, or was ended before it came
     */
    Optional<Located> take(KeyTurn turn, Supplier<Located> look, Deadline wait) throws InterruptedException {
        if (isHeldBy(holder -> holder == turn.holder())) {
            return Optional.of(grant(turn, look.get(), wait));
        }
        return whenFirst(
                turn, () -> isHeldBy(_ -> true) || appends.isBusy(wait), () -> grant(turn, look.get(), wait), wait);
    }

    /** Appends share their turn, so this waits only for turns of the other kind, and for commits that have another key in common. */
    Optional<Place> joinAppends(KeyTurn turn, PlaceRequest request, Supplier<Located> look, Deadline wait)
            throws InterruptedException {
        return whenFirst(
                turn,
                () -> isHeldBy(_ -> true) || appends.isInTheWayOf(turn, request, wait),
                () -> appends.join(turn, request, look, wait),
                wait);
    }

    AppendLine appends() {
        return appends;
    }

    private <T> Optional<T> whenFirst(KeyTurn turn, BooleanSupplier mustWait, Supplier<T> grant, Deadline wait)
            throws InterruptedException {
        waiting.add(turn.holder());
        try {
            return await(turn, mustWait, grant, wait);
        } finally {
            waiting.remove(turn.holder());
        }
    }

    private <T> Optional<T> await(KeyTurn turn, BooleanSupplier mustWait, Supplier<T> grant, Deadline wait)
            throws InterruptedException {
        if (!firstInQueue.tryLock(wait.remainingNanos(), TimeUnit.NANOSECONDS)) {
            return Optional.empty();
        }
        try {
            while (waiting.contains(turn.holder()) && mustWait.getAsBoolean()) {
                if (!wait.pause(LOOK_INTERVAL)) {
                    return Optional.empty();
                }
            }
            return waiting.contains(turn.holder()) ? Optional.of(grant.get()) : Optional.empty();
        } finally {
            firstInQueue.unlock();
        }
    }

    synchronized void renew(long holder, Deadline leaseEnd) {
        current = current.map(grant -> grant.holder() == holder ? new Grant(holder, grant.version(), leaseEnd) : grant);
    }

    synchronized void end(long holder) {
        waiting.remove(holder);
        current = current.filter(grant -> grant.holder() != holder);
        appends.leave(holder);
    }

    private synchronized Located grant(KeyTurn turn, Located key, Deadline wait) {
        current =
                Optional.of(new Grant(turn.holder(), key.getLastNumber(), Deadline.after(wait.clock(), turn.lease())));
        return key;
    }

    /** A new version is either the holder's own, or has spoilt what the holder read. */
    private boolean isHeldBy(LongPredicate holder) {
        return current.filter(grant -> holder.test(grant.holder())
                        && !grant.leaseEnd().hasPassed()
                        && lastVersionHere.getAsLong() <= grant.version())
                .isPresent();
    }
}
