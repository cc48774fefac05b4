package dev.driftwood.store.commit;

import static java.util.stream.Collectors.partitioningBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.TransactionDecider.State;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.StagedRowConflicts;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Reservation;
import dev.driftwood.store.wire.RoundRows;
import dev.driftwood.store.wire.RowNote;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One writer's wait for the rows and reservations in its way. It never waits for a dead writer for long: it aborts a transaction that
 * stays open, and passes a reservation that outlasts every lease. A transaction waits only for younger ones, so no transactions wait in a circle.
 *
 * <p>A writer that later transactions could pass for ever reserves its key. That is one that meets rows which overlap, and one that has no rows
 * of its own, and so no age to get its way by, and has been passed once.
 */
public final class StagedRowWait {
    private static final Duration OPEN_ROUND_PATIENCE = Duration.ofSeconds(1);
    private static final Duration READERS_PATIENCE = Duration.ofSeconds(3);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(50);

    private final ShardPort shards;
    private final TransactionDecider homes;
    private final StagedRowResolver rows;
    private Duration patienceWithReservations = KeyLock.LONGEST_LEASE;
    private boolean hasWaited;

    /** @param write is changed, if it needs another form to get past */
    public record Blocked(Write.Builder write, KeyRows by) {}

    StagedRowWait(ShardPort shards, TransactionDecider homes, StagedRowResolver rows) {
        this.shards = shards;
        this.homes = homes;
        this.rows = rows;
    }

    /**
     * Returns once the writes are worth sending again.
     *
     * @param own the transaction that is staging them
     * @return the key at which that transaction must give way instead
     */
    public Optional<ObjectName> makeWay(List<Blocked> writes, Optional<Transaction> own, Deadline deadline) {
        Map<Boolean, List<RoundRows>> byPrecedence =
                StagedRowConflicts.byTransaction(
                                writes.stream().map(Blocked::by).toList())
                        .stream()
                        .collect(partitioningBy(theirs -> own.filter(Transaction.of(theirs.getRound())::isOlderThan)
                                .isPresent()));
        List<RoundRows> older = byPrecedence.getOrDefault(true, List.of());
        int open = shards.inParallel(older, theirs -> rows.resolve(theirs, deadline))
                .indexOf(State.OPEN);
        if (open >= 0) {
            return Optional.of(ObjectName.ofStored(older.get(open).getNames(0)));
        }
        for (Blocked blocked : writes) {
            if (blocked.by().getReservedFor() != 0) {
                awaitEndOfReservation(blocked, deadline);
            } else if (couldStarve(blocked)
                    || (hasWaited
                            && own.isEmpty()
                            && blocked.by().getRowsCount() > 0
                            && !blocked.write().hasExpected())) {
                reserve(blocked.write(), deadline);
            }
        }
        hasWaited = true;
        awaitEnds(byPrecedence.getOrDefault(false, List.of()), deadline);
        return Optional.empty();
    }

    /** Returns once none of these rows is left. */
    void awaitEnds(List<RoundRows> transactions, Deadline deadline) {
        var _ = shards.inParallel(transactions, theirs -> awaitEnd(theirs, deadline));
    }

    State awaitEnd(RoundRows theirs, Deadline deadline) {
        return awaitEnd(theirs, OPEN_ROUND_PATIENCE, deadline);
    }

    /** A reader may poll, so it leaves the transaction as much time as it can spare. */
    State awaitEndAsReader(RoundRows theirs, Deadline deadline) {
        return awaitEnd(
                theirs,
                Collections.min(List.of(READERS_PATIENCE, deadline.remaining().dividedBy(2))),
                deadline);
    }

    private State awaitEnd(RoundRows theirs, Duration beforeAborting, Deadline deadline) {
        Transaction transaction = Transaction.of(theirs.getRound());
        Deadline patience = Deadline.after(deadline.clock(), beforeAborting);
        State state = homes.stateOf(transaction, deadline);
        for (int looks = 1; state == State.OPEN; looks++) {
            pause(looks, theirs.getNames(0), deadline);
            state = patience.hasPassed() ? homes.abort(transaction, deadline) : homes.stateOf(transaction, deadline);
        }
        rows.conclude(theirs, state, deadline);
        return state;
    }

    private void awaitEndOfReservation(Blocked blocked, Deadline deadline) {
        ObjectName name = ObjectName.ofStored(blocked.by().getName());
        Deadline patience = Deadline.after(deadline.clock(), patienceWithReservations);
        boolean isReserved = true;
        for (int looks = 1; isReserved && !patience.hasPassed(); looks++) {
            pause(looks, name.toString(), deadline);
            isReserved = rows.lookUnresolved(name, deadline).getStaged().getReservedFor() != 0;
        }
        patienceWithReservations = patience.remaining();
        blocked.write().setIgnoresReservation(patience.hasPassed());
    }

    /** Checks overlap, and so do blind appends. After one of the latter, a checked write would find the key changed in any case. */
    private static boolean couldStarve(Blocked blocked) {
        return blocked.by().getRowsList().stream()
                .anyMatch(row -> row.getKind() == RowNote.Kind.CHECK
                        ? !blocked.write().getCheck()
                        : row.getKind() == RowNote.Kind.BLIND_APPEND && isReplacement(blocked.write()));
    }

    private static boolean isReplacement(Write.Builder write) {
        return !write.hasExpected() && !write.hasAppend();
    }

    private void reserve(Write.Builder write, Deadline deadline) {
        if (write.getTurnHolder() == 0) {
            // Two writers that come by the same number only fail to wait for each other.
            write.setTurnHolder((write.getTicket().getNonce() ^ write.getModifiedMillis() << 1) | 1);
        }
        Command command = Command.newBuilder()
                .setReserve(Reservation.newBuilder()
                        .setName(write.getName())
                        .setHolder(write.getTurnHolder())
                        .setBarsChecks(true))
                .build();
        var _ = shards.propose(KeyHash.of(write.getName()), command, deadline);
    }

    private static void pause(int looks, String name, Deadline deadline) {
        if (!deadline.pause(Collections.min(List.of(FIRST_PAUSE.multipliedBy(looks), LONGEST_PAUSE)))) {
            throw new StoreException.Unavailable("another commit to " + name + " did not end in time", null);
        }
    }
}
