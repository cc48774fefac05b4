package dev.driftwood.store.lock;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Place;
import dev.driftwood.store.wire.PlaceRequest;
import dev.driftwood.store.wire.RowNote;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One key's turns, at its leader. The oldest caller goes first. Thread-safe.
 *
 * <p><b>Why the queues of two keys do not become one.</b> A caller that has another key's turn waits here only while it is next.
 * Otherwise it is sent away at once, to give that turn back.
 *
 * <p><b>Why no two wait for each other.</b> Such a caller waits only for holders that are younger, or one that is committing and so
 * needs no further turn. Only a row that is newer than the holder's last request shows that.
 * The oldest of all is never sent away, so every caller gets its keys in the end.
 *
 * <p><b>Why writers who take no turns are not shut out.</b> One that a turn has held up writes in the {@link BlindWriterLock} before
 * the next. A holder that asks again, and is thus waiting for another key, lets it go first.
 *
 * <p><b>Why the dead hold nobody up for long.</b> A lease lasts longer on busy cores, since progress is slow there. But whoever is not
 * heard of at all for {@link KeyLock#LONGEST_LEASE} of real time has lost its turn or its place.
 */
public final class LockQueue {
    /** A waiter asks again after this, so one whose node has died or whose call is over soon leaves the queue. */
    static final Duration LONGEST_WAIT = Duration.ofMillis(250);

    /** The first waiter keeps its place for this much of a lease's time while it asks again, or a younger one could slip past it. */
    private static final Duration TIME_TO_ASK_AGAIN = Duration.ofMillis(50);

    /** Only the first in the queue looks, and only at this node's own replica. */
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(2);

    private static final Duration WRITERS_LOOK_INTERVAL = LOOK_INTERVAL.multipliedBy(3);

    /** A writer that is sent back comes again after its router's longest pause. */
    private static final Duration TIME_TO_WRITE_AGAIN = Duration.ofMillis(200);

    /** How a waiter passes its time. A simulation sleeps on its own clock instead. */
    public interface Sleeper {
        Sleeper SYSTEM = (wakeUp, longest) -> {
            var _ = wakeUp.tryAcquire(longest.toNanos(), TimeUnit.NANOSECONDS);
        };

        void sleep(Semaphore wakeUp, Duration longest) throws InterruptedException;
    }

    private record Waiter(KeyLock turn, long arrival, Semaphore wakeUp) {}

    private record KeptPlace(long rank, Deadline end) {}

    /**
     * @param version is absent while the key is being looked up
     * @param earlierRows those that the key had by then, which are not the holder's
     */
    private record Grant(
            KeyLock turn, OptionalLong version, List<RowNote> earlierRows, Deadline leaseEnd, Deadline latestEnd) {}

    private final Supplier<Located> keyHere;
    private final MonotonicClock clock;
    private final MonotonicClock leases;
    private final Sleeper sleeper;

    private final AppendPipeline appends;
    private final BlindWriterLock gap = new BlindWriterLock();
    private final Map<Long, Deadline> silentAt = new LinkedHashMap<>();
    private final NavigableSet<Waiter> waiters = new TreeSet<>(
            Comparator.<Waiter>comparingLong(waiter -> waiter.turn().rank()).thenComparingLong(Waiter::arrival));

    private Optional<Grant> current = Optional.empty();
    private Optional<KeptPlace> kept = Optional.empty();
    private long arrivals;
    private long arrivalsBeforeLine;

    /**
     * @param keyHere the key in this node's replica
     * @param leases the clock by which turns run out
     */
    public LockQueue(Supplier<Located> keyHere, MonotonicClock clock, MonotonicClock leases, Sleeper sleeper) {
        this.keyHere = keyHere;
        this.clock = clock;
        this.leases = leases;
        this.sleeper = sleeper;
        appends = new AppendPipeline(leases);
    }

    /** @param look finds the state of the key from which the turn starts */
    public LockAnswer<Located> take(KeyLock turn, Supplier<Located> look) throws InterruptedException {
        return await(turn, appends::isBusy).map(grant -> {
            Optional<Grant> begun = Optional.empty();
            try {
                Located key = look.get();
                begun = Optional.of(grantOf(
                        turn,
                        OptionalLong.of(key.getLastNumber()),
                        key.getStaged().getRowsList()));
                return key;
            } finally {
                replace(grant, begun);
            }
        });
    }

    /** Appends share their turn, so this waits only for turns of the other kind, and for commits that have another key in common. */
    LockAnswer<Place> joinAppends(KeyLock turn, PlaceRequest request, Supplier<Located> look)
            throws InterruptedException {
        return await(turn, () -> appends.isInTheWayOf(turn, request)).map(grant -> {
            try {
                return appends.join(turn, request, look);
            } finally {
                replace(grant, Optional.empty());
            }
        });
    }

    /** Returns whether the writer may now write, and must then {@link #end} that. Otherwise it keeps its place for a moment. */
    boolean awaitGap(long writer) throws InterruptedException {
        Deadline wait = Deadline.after(clock, LONGEST_WAIT);
        while (!enterGap(writer)) {
            if (wait.hasPassed()) {
                return false;
            }
            sleeper.sleep(new Semaphore(0), WRITERS_LOOK_INTERVAL);
        }
        return true;
    }

    private synchronized boolean enterGap(long writer) {
        gap.add(writer);
        silentAt.put(writer, Deadline.after(clock, TIME_TO_WRITE_AGAIN));
        var _ = review();
        if (gap.admits(writer)) {
            silentAt.remove(writer);
        }
        return gap.admits(writer);
    }

    /** Returns whether the caller has a place in the gap, until it ends that or makes no progress. It waits only if it holds no other key. */
    boolean share(KeyLock turn) throws InterruptedException {
        boolean isIn = turn.holdsOthers() ? enterGap(turn.holder()) : awaitGap(turn.holder());
        synchronized (this) {
            if (isIn) {
                gap.noteRank(turn.holder(), turn.rank());
                silentAt.put(turn.holder(), Deadline.after(clock, turn.lease()));
            } else {
                end(turn.holder());
            }
        }
        return isIn;
    }

    AppendPipeline appends() {
        return appends;
    }

    public synchronized void report(long holder, KeyLock.Activity activity) {
        if (activity == KeyLock.Activity.ALIVE && gap.admits(holder)) {
            return;
        }
        switch (activity) {
            case ALIVE -> hear(holder);
            case PROGRESSING -> renew(holder);
            case COMMITTING -> extend(holder);
        }
    }

    /** For a holder that is alive, whether or not it makes progress. */
    synchronized void hear(long holder) {
        silentAt.put(holder, Deadline.after(clock, KeyLock.LONGEST_LEASE));
        endTheSilent();
    }

    private void endTheSilent() {
        silentAt.entrySet().stream()
                .filter(holder -> holder.getValue().hasPassed())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::end);
    }

    /** There is a limit, since a holder that makes progress may only be polling for a rival's write. */
    synchronized void renew(long holder) {
        hear(holder);
        current = current.map(
                grant -> grant.turn().holder() == holder && grant.version().isPresent()
                        ? new Grant(
                                grant.turn(),
                                grant.version(),
                                grant.earlierRows(),
                                grant.latestEnd().atMost(grant.turn().lease()),
                                grant.latestEnd())
                        : grant);
    }

    /** For a holder whose commit is under way. A rival that got the turn now would be accepted with a plan that must lose. */
    synchronized void extend(long holder) {
        hear(holder);
        current = current.map(
                grant -> grant.turn().holder() == holder && grant.version().isPresent()
                        ? grantOf(grant.turn(), grant.version(), grant.earlierRows())
                        : grant);
        appends.extend(holder);
    }

    public synchronized void end(long holder) {
        current = current.filter(grant -> grant.turn().holder() != holder);
        appends.leave(holder);
        gap.remove(holder);
        silentAt.remove(holder);
        wakeTheFirst();
    }

    private LockAnswer<Grant> await(KeyLock turn, BooleanSupplier isLineInTheWay) throws InterruptedException {
        Deadline wait = Deadline.after(clock, LONGEST_WAIT);
        Waiter waiter = enter(turn);
        try {
            while (true) {
                Optional<LockAnswer<Grant>> answer = answerFor(waiter, isLineInTheWay, wait);
                if (answer.isPresent()) {
                    return answer.get();
                }
                sleeper.sleep(waiter.wakeUp(), isFirst(waiter) ? LOOK_INTERVAL : wait.remaining());
            }
        } finally {
            leave(waiter);
        }
    }

    private synchronized Optional<LockAnswer<Grant>> answerFor(
            Waiter waiter, BooleanSupplier isLineInTheWay, Deadline wait) {
        KeyLock turn = waiter.turn();
        if (current.filter(grant -> grant.turn().holder() == turn.holder()
                        && grant.version().isPresent())
                .isPresent()) {
            if (!gap.isWanted()) {
                return Optional.of(grant(turn));
            }
            current = Optional.empty();
        }
        boolean isNext = isFirst(waiter);
        if (isNext) {
            Located key = review();
            if (current.isEmpty()
                    && !isKeptForOlderThan(turn.rank())
                    && !isLineInTheWay.getAsBoolean()
                    && !gap.isOpen()
                    && !(gap.isWanted() && appends.isBusy() && waiter.arrival() >= arrivalsBeforeLine)) {
                arrivalsBeforeLine = appends.isBusy() ? arrivalsBeforeLine : arrivals;
                return Optional.of(grant(turn));
            }
            isNext = gap.areAllYoungerThan(turn.rank())
                    && current.stream()
                            .allMatch(grant -> turn.rank() < grant.turn().rank()
                                    || !grant.earlierRows()
                                            .containsAll(key.getStaged().getRowsList()));
        }

        if (wait.hasPassed() || (turn.holdsOthers() && !isNext)) {
            if (isFirst(waiter) && !isKeptForOlderThan(turn.rank())) {
                kept = Optional.of(new KeptPlace(turn.rank(), Deadline.after(leases, TIME_TO_ASK_AGAIN)));
            }
            return Optional.of(new LockAnswer.Queued<>(isNext));
        }
        return Optional.empty();
    }

    private boolean isKeptForOlderThan(long rank) {
        return kept.filter(place -> place.rank() < rank && !place.end().hasPassed())
                .isPresent();
    }

    /** Ends what is over, opens the gap if that is due, and returns the key. */
    private Located review() {
        endTheSilent();
        Located key = keyHere.get();
        // A new version is either the holder's own, or has spoilt what the holder read.
        current = current.filter(grant -> !grant.leaseEnd().hasPassed()
                && key.getLastNumber() <= grant.version().orElse(Long.MAX_VALUE));
        if (current.isEmpty() && !appends.isBusy()) {
            gap.open(!waiters.isEmpty() || isKeptForOlderThan(Long.MAX_VALUE));
        }
        return key;
    }

    private LockAnswer<Grant> grant(KeyLock turn) {
        gap.noteTurn();
        silentAt.remove(turn.holder());
        current = Optional.of(grantOf(turn, OptionalLong.empty(), List.of()));
        return new LockAnswer.Granted<>(current.get());
    }

    /** The look may have to wait for a dead transaction, and abort it. */
    private Grant grantOf(KeyLock turn, OptionalLong version, List<RowNote> earlierRows) {
        return new Grant(
                turn,
                version,
                earlierRows,
                Deadline.after(leases, version.isPresent() ? turn.lease() : KeyLock.LONGEST_LEASE),
                Deadline.after(leases, KeyLock.LONGEST_LEASE));
    }

    private synchronized void replace(Grant old, Optional<Grant> next) {
        hear(old.turn().holder());
        if (current.equals(Optional.of(old))) {
            current = next;
            wakeTheFirst();
        }
    }

    private synchronized Waiter enter(KeyLock turn) {
        var waiter = new Waiter(turn, arrivals++, new Semaphore(0));
        waiters.add(waiter);
        kept = kept.filter(place -> place.rank() != turn.rank());
        return waiter;
    }

    private synchronized boolean isFirst(Waiter waiter) {
        return waiters.first().equals(waiter);
    }

    private synchronized void leave(Waiter waiter) {
        boolean wasFirst = isFirst(waiter);
        waiters.remove(waiter);
        if (wasFirst) {
            wakeTheFirst();
        }
    }

    private void wakeTheFirst() {
        if (!waiters.isEmpty()) {
            waiters.first().wakeUp().release();
        }
    }
}
