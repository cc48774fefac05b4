package dev.driftwood.store.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.commit.TransactionDecider.State;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.StagedRowConflicts;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.IgnoredRows;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.RoundRows;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Does with a row what its transaction's home says, for whoever meets it. Thread-safe.
 *
 * <p><b>Why a read misses no committed write.</b> A transaction that was committed before the read began had staged all of its rows. So
 * the first look finds either the version or the row. The home then says that the transaction is committed, and the reader applies the
 * row, or that it is over, and so the row has been applied. Either way the reader looks again. A transaction that is still open, or that
 * staged its row after the first look, commits after the read began. So such a reader neither waits nor looks for ever.
 *
 * <p><b>Why a listing holds at its transaction's commit.</b> No row can keep a range as it is. So a transaction that has listed stages all its rows,
 * and takes effect at a later moment at which a {@code ListingDeletionWatch} finds its pages true. Readers of its writes wait for its decision.
 * Otherwise a client could add to the range, and then read as if it had come before a transaction that has missed its addition.
 */
public final class StagedRowResolver {
    private final ShardPort shards;
    private final TransactionDecider homes;

    public StagedRowResolver(ShardPort shards, TransactionDecider homes) {
        this.shards = shards;
        this.homes = new RoutingTransactionDecider(shards, homes);
    }

    /** For one writer. */
    public StagedRowWait newWait() {
        return new StagedRowWait(shards, homes, this);
    }

    /** The key's current version, without its extents. */
    public Located look(ObjectName name, Deadline deadline) {
        return locate(() -> lookUnresolved(name, deadline), deadline);
    }

    /** Like {@link #look}, once the transactions that were about to write the key have ended. */
    public Located lookAsWriter(ObjectName name, Deadline deadline) {
        Located first = lookUnresolved(name, deadline);
        List<RoundRows> writers = writersOf(first);
        newWait().awaitEnds(writers, deadline);
        return writers.isEmpty() ? first : lookUnresolved(name, deadline);
    }

    private static List<RoundRows> writersOf(Located key) {
        return StagedRowConflicts.byTransaction(List.of(StagedRowConflicts.seenByAReader(key.getStaged())));
    }

    Located lookUnresolved(ObjectName name, Deadline deadline) {
        return shards.locate(name.hash(), WriteCommands.locateHead(name), deadline);
    }

    /** @param look asks the shard for a key's current version */
    public Located locate(Supplier<Located> look, Deadline deadline) {
        Located first = look.get();
        if (!first.hasStaged()) {
            return first;
        }
        List<State> states = shards.inParallel(writersOf(first), rows -> applyIfCommitted(rows, deadline));
        return areAllOpen(states) ? first : look.get();
    }

    /** @param look scans one shard */
    public Scanned scan(Scan request, Function<Scan, Scanned> look, Deadline deadline) {
        return scan(request, look, rows -> applyIfCommitted(rows, deadline));
    }

    /** Like {@link #scan}, but no row that was staged before it began can change the page afterwards. */
    public Scanned scanAsWriter(Scan request, Function<Scan, Scanned> look, Deadline deadline) {
        return scan(request, look, rows -> newWait().awaitEnd(rows, deadline));
    }

    /**
     * Like {@link #scanAsWriter}, for a transaction that has rows itself. Of two such transactions at least one meets the other's rows. It waits
     * only for younger ones, so none wait in a circle.
     *
     * @param giveWay is called if an older transaction that is still open could change the page
     */
    public Scanned scanAsTransaction(
            Transaction own, Runnable giveWay, Scan request, Function<Scan, Scanned> look, Deadline deadline) {
        return scan(request, look, rows -> {
            Transaction theirs = Transaction.of(rows.getRound());
            if (theirs.equals(own)) {
                return State.OPEN;
            }
            State state = theirs.isOlderThan(own)
                    ? resolve(rows, deadline)
                    : newWait().awaitEnd(rows, deadline);
            if (state == State.OPEN) {
                giveWay.run();
            }
            return state;
        });
    }

    /** Applying rows can move the page's end, and so bring further rows into it. */
    private Scanned scan(Scan request, Function<Scan, Scanned> look, Function<RoundRows, State> resolve) {
        Scanned page = look.apply(request);
        IgnoredRows.Builder ignored = IgnoredRows.newBuilder().setAfterSerial(page.getLastSerial());
        while (page.getStagedCount() > 0) {
            List<State> states = shards.inParallel(page.getStagedList(), resolve);
            if (!page.getMoreStaged() && areAllOpen(states)) {
                break;
            }
            for (int i = 0; i < states.size(); i++) {
                if (states.get(i) != State.COMMITTED) {
                    ignored.addRounds(page.getStaged(i).getRound());
                }
            }
            page = look.apply(request.toBuilder().setIgnored(ignored).build());
        }
        return page;
    }

    private static boolean areAllOpen(List<State> states) {
        return states.stream().allMatch(state -> state == State.OPEN);
    }

    private State applyIfCommitted(RoundRows rows, Deadline deadline) {
        if (rows.getHoldsReaders()) {
            return newWait().awaitEndAsReader(rows, deadline);
        }
        State state = homes.stateOf(Transaction.of(rows.getRound()), deadline);
        if (state == State.COMMITTED) {
            conclude(rows, state, deadline);
        }
        return state;
    }

    /** Applies or drops the rows unless their transaction is open, and returns its state. */
    public State resolve(RoundRows rows, Deadline deadline) {
        State state = homes.stateOf(Transaction.of(rows.getRound()), deadline);
        conclude(rows, state, deadline);
        return state;
    }

    void conclude(RoundRows rows, State state, Deadline deadline) {
        List<ObjectName> names =
                rows.getNamesList().stream().map(ObjectName::ofStored).toList();
        switch (state) {
            case OPEN -> {}
            case COMMITTED -> apply(Transaction.of(rows.getRound()), names, deadline);
            case OVER -> drop(Transaction.of(rows.getRound()), names, deadline);
        }
    }

    Map<ObjectName, WriteResult.Written> apply(
            Transaction transaction, Collection<ObjectName> names, Deadline deadline) {
        return send(transaction, names, Command.Builder::setApplyRows, deadline);
    }

    /** Returns the versions of the rows that had been applied. */
    Map<ObjectName, WriteResult.Written> drop(
            Transaction transaction, Collection<ObjectName> names, Deadline deadline) {
        return send(transaction, names, Command.Builder::setDropRows, deadline);
    }

    /** A shard always does the first key of a command, since the command went by that key's hash. */
    private Map<ObjectName, WriteResult.Written> send(
            Transaction transaction,
            Collection<ObjectName> names,
            BiFunction<Command.Builder, RoundRows, Command.Builder> kind,
            Deadline deadline) {
        var writes = new LinkedHashMap<ObjectName, WriteResult.Written>();
        SequencedSet<ObjectName> left = new LinkedHashSet<>(names);
        while (!left.isEmpty()) {
            List<List<ObjectName>> batches = KeyBatcher.of(
                    left,
                    name -> shards.shardOf(name.hash()),
                    name -> name.toString().getBytes(UTF_8).length);
            List<Applied> answers = shards.inParallel(batches, batch -> {
                Command.Builder command =
                        kind.apply(Command.newBuilder(), WriteCommands.rowsOf(transaction.toWire(), batch));
                return shards.propose(batch.getFirst().hash(), command.build(), deadline);
            });
            for (int i = 0; i < batches.size(); i++) {
                writes.putAll(WriteResultCodec.writesAmong(batches.get(i), answers.get(i)));
                for (int key = 0; key < answers.get(i).getEachCount(); key++) {
                    if (!answers.get(i).getEach(key).getIsElsewhere()) {
                        left.remove(batches.get(i).get(key));
                    }
                }
            }
        }
        return writes;
    }
}
