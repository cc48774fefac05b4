package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.CommitRound.Phase;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.PlannedKey;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import dev.driftwood.store.commit.ReceiptRequest;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.commit.TransactionDecider;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.HomeShardChanges;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rules by which a home ends an invocation: with all the changes of one run, or with none. They take one of three paths.
 *
 * <pre>
 *   all keys at home          End
 *   one key elsewhere         Plan --> write ----------------------> Finish     a direct transaction
 *   several keys              Plan --> stage --> Decide --> apply --> Finish     a staged transaction
 *                                 \________\___ Abort
 * </pre>
 *
 * The steps with a capital are home's commands, and the first may share its entry with the acceptance. The others go to all the
 * keys' shards at once. Keys that are at home, in its own shard, are staged by Plan and applied by Decide.
 *
 * <h2>Why one run's changes apply once, and no other's at all</h2>
 *
 * Any number of attempts may run at the same time, for nobody can tell a dead one from a slow one.
 *
 * <ol>
 *   <li><b>An invocation has one transaction at a time.</b> Plan is granted only if every earlier transaction was aborted, and to one sender.
 *       Nothing is sent to a shard before that, and all that is sent bears the transaction's number, which is never used again.
 *   <li><b>A staged transaction takes effect in Decide.</b> Until then its rows are invisible, and anybody may abort it. Each row has
 *       passed every check that could refuse it, and keeps other writers from its key, so from then on nothing can fail. Whoever
 *       meets a row asks {@link #stateOf}, and applies it first if the transaction is committed. So no read can miss it.
 *   <li><b>Finish follows the last apply.</b> A row of a transaction that home no longer knows is therefore one that was aborted, or a
 *       late copy of one that was applied, and may be dropped. Until Finish, each shard remembers what it has applied.
 *   <li><b>A direct transaction takes effect in its key's shard,</b> which applies its number once, or bars it for ever. Home aborts it
 *       only on the word that it is barred, or on its one coordinator's that its write has reached no log, and holds its ending meanwhile, so anybody can finish it. An append that has a place
 *       in its key's line always decides its transaction in this way, and so may the least of a few outputs. The other keys are staged first, and applied before Finish.
 *   <li><b>The outcome of a transaction of one key is fixed by its write,</b> so its client need not wait for Finish. See {@link EarlyAnswers}.
 *   <li><b>End</b> applies its changes in the command that ends the entry, or does neither. It is denied while a transaction may have
 *       taken effect, and a repeat finds the entry ended. Every failure is an End without changes, so it has written nothing.
 *   <li><b>The mark</b> is the lowest unfinished sequence number. Every transaction below it is over, so shards forget those transactions and
 *       refuse them. Sequence numbers are never reused, not even when an id is.
 * </ol>
 *
 * No clock is part of this argument. It takes for granted that no shard forgets: {@link RevivalLedger} has the rules for a home that has.
 */
public final class CommitLedger {
    /** The platform's code for an invocation whose writes were rejected because an object that it needs had been deleted. */
    public static final String OBJECT_DELETED = "object_deleted";

    private static final Verdict DENIED = Verdict.getDefaultInstance();

    private final LedgerTable.Editor entries;
    private final Table table;
    private final ApplyContext context;
    private final LedgerHooks feature;

    public CommitLedger(Table table, ApplyContext context, LedgerHooks feature) {
        this.feature = feature;
        entries = new LedgerTable.Editor(table);
        this.table = table;
        this.context = context;
    }

    static TransactionDecider.State stateOf(Optional<Entry> unfinished, int transaction) {
        return unfinished
                .filter(entry -> isAt(entry, transaction))
                .map(entry -> entry.getRound().getPhase() == Phase.COMMITTED
                        ? TransactionDecider.State.COMMITTED
                        : TransactionDecider.State.OPEN)
                .orElse(TransactionDecider.State.OVER);
    }

    /** Whether its transaction has taken effect, or may have. Only an answer from the transaction's shards can then end it. */
    public static boolean isBound(Entry entry) {
        return entry.hasRound() && entry.getRound().getPhase() != Phase.OPEN;
    }

    Verdict end(Entry entry, Command.End end) {
        if (isBound(entry) && !(end.hasBarredRound() && isAt(entry, end.getBarredRound(), Phase.DIRECT))) {
            return DENIED;
        } else if (end.getKeysCount() == 0) {
            return conclude(entry, end.getEnding(), List.of());
        }
        HomeShardChanges.Answer answer = commitAtHome(entry, end);
        Verdict.Builder verdict = Verdict.newBuilder().setStoreAnswer(answer.encoded());
        if (!answer.isDone()) {
            answer.contested()
                    .ifPresent(name -> entries.update(entry.toBuilder().setContestedKey(name.toString())));
            return verdict.build();
        }
        List<AppliedWrite> writes = end.getKeysList().stream()
                .flatMap(key -> Stream.ofNullable(answer.writes().get(ObjectName.ofStored(key.getName())))
                        .flatMap(written -> reported(key, written.version(), written.size())))
                .toList();
        return verdict.mergeFrom(conclude(entry, end.getEnding(), writes)).build();
    }

    private HomeShardChanges.Answer commitAtHome(Entry entry, Command.End end) {
        if (end.getReceiptLifeMillis() == 0) {
            return HomeShardChanges.commit(end.getChange(), table, context);
        }
        int writes = (int) HomeShardChanges.writesOf(end.getChange()).stream()
                .filter(write -> !write.getCheck())
                .count();
        Entry last =
                entry.toBuilder().setRounds(entry.getRounds() + 1).clearRound().build();
        var receipts =
                new ReceiptRequest(RevivalLedger.labelOf(last, writes), Duration.ofMillis(end.getReceiptLifeMillis()));
        return HomeShardChanges.commit(end.getChange(), lastTransactionOf(last), receipts, table, context);
    }

    Verdict plan(Entry entry, Command.Plan plan) {
        boolean isRepeat = entry.getRounds() > 0 && entry.getLastPlan() == plan.getNonce();
        if (!isRepeat && entry.hasRound()) {
            return DENIED;
        }
        Entry planned = isRepeat
                ? entry
                : entries.update(entry.toBuilder()
                        .clearBlocked()
                        .setRounds(entry.getRounds() + 1)
                        .setLastPlan(plan.getNonce())
                        .setRound(plan.getRound()));
        if (!planned.hasRound()) {
            return DENIED;
        }
        // After a split, the counters are those of a new series.
        long mark = entry.getSeries() == entries.seriesIn(context)
                ? entries.counters().getMark()
                : 0;
        Verdict.Builder verdict = Verdict.newBuilder()
                .setGranted(true)
                .setRound(planned.getRounds() - 1)
                .setAttempts(planned.getAttempts())
                .setMark(mark);
        Optional<ReceiptRequest> receipts = Optional.of(Duration.ofMillis(plan.getReceiptLifeMillis()))
                .filter(Duration::isPositive)
                .map(life -> new ReceiptRequest(
                        RevivalLedger.labelOf(planned, planned.getRound().getKeysCount()), life));
        receipts.ifPresent(order -> verdict.setReceiptLabel(order.label()));
        if (!plan.getChange().isEmpty() && planned.getRound().getPhase() != Phase.COMMITTED) {
            verdict.setStoreAnswer(
                    HomeShardChanges.stage(lastTransactionOf(planned), mark, plan.getChange(), receipts, table, context)
                            .encoded());
        }
        return verdict.build();
    }

    Verdict decide(Entry entry, Command.Decide decide) {
        if (isAt(entry, decide.getRound(), Phase.OPEN)) {
            entries.update(entry.toBuilder()
                    .setRound(entry.getRound().toBuilder()
                            .setPhase(Phase.COMMITTED)
                            .setEnding(decide.getEnding())));
        } else if (!isAt(entry, decide.getRound(), Phase.COMMITTED)) {
            return DENIED;
        }
        Verdict.Builder verdict = Verdict.newBuilder().setGranted(true);
        HomeShardChanges.apply(lastTransactionOf(entry), namesOf(entry.getRound()), table, context)
                .forEach((name, written) -> verdict.addAppliedBuilder()
                        .setKey(name.toString())
                        .setVersion(written.version())
                        .setSize(written.size()));
        return verdict.build();
    }

    Verdict abort(Entry entry, Command.Abort abort) {
        if (isAt(entry, abort.getRound(), abort.getIsBarred() ? Phase.DIRECT : Phase.OPEN)) {
            Entry.Builder aborted = entry.toBuilder().clearRound();
            entries.update(
                    abort.getContestedKey().isEmpty() ? aborted : aborted.setContestedKey(abort.getContestedKey()));
        }
        return Verdict.newBuilder()
                .setIsCommitted(isAt(entry, abort.getRound(), Phase.COMMITTED))
                .build();
    }

    Verdict noteContested(Entry entry, String key) {
        entries.update(entry.toBuilder().setContestedKey(key));
        return Verdict.newBuilder().setGranted(true).build();
    }

    Verdict noteUnanswered(Entry entry, int transaction) {
        if (isAt(entry, transaction)) {
            entries.update(
                    entry.toBuilder().setRound(entry.getRound().toBuilder().clearIsAnsweredAtWrite()));
        }
        return DENIED;
    }

    Verdict finish(Entry entry, Command.Finish finish) {
        if (!isAt(entry, finish.getRound()) || !isBound(entry)) {
            return DENIED;
        }
        CommitRound transaction = entry.getRound();
        List<AppliedWrite> writes = IntStream.range(0, transaction.getKeysCount())
                .boxed()
                .flatMap(i -> reported(transaction.getKeys(i), finish.getVersions(i), finish.getSizes(i)))
                .toList();
        long due = transaction.getKeysList().stream()
                .filter(key -> key.getReport() != PlannedKey.Report.NOTHING)
                .count();
        boolean isSuccess = writes.size() == due || table.isCommandFromV40OrEarlier();
        return conclude(
                entry,
                isSuccess ? transaction.getEnding() : RevivalLedger.withWritesLost(transaction.getEnding()),
                writes);
    }

    static Transaction lastTransactionOf(Entry entry) {
        Transaction transaction = InvocationNumber.of(entry).transaction(entry.getRounds() - 1, entry.getRequest());
        return entry.getRound().getPhase() == Phase.DIRECT
                ? transaction.decidedBy(decidingKeyOf(entry.getRound()))
                : transaction;
    }

    static ObjectName decidingKeyOf(CommitRound direct) {
        return ObjectName.ofStored(direct.getKeys(direct.getDecidingKey()).getName());
    }

    static List<ObjectName> namesOf(CommitRound transaction) {
        return transaction.getKeysList().stream()
                .map(key -> ObjectName.ofStored(key.getName()))
                .toList();
    }

    /** A key has no version if a revival has lost its row. */
    static Stream<AppliedWrite> reported(PlannedKey key, long version, long size) {
        var write = AppliedWrite.newBuilder().setKey(key.getName()).setVersion(version);
        return version == 0 || key.getReport() == PlannedKey.Report.NOTHING
                ? Stream.empty()
                : Stream.of((key.getReport() == PlannedKey.Report.VERSION ? write : write.setSize(size)).build());
    }

    public Verdict conclude(Entry entry, Ending ofRun, List<AppliedWrite> writes) {
        Ending ending = feature.reword(entry.getRequest(), ofRun);
        boolean isOfAStep = ending.hasWait() || ending.hasStepInputs();
        Entry ended = entries.end(
                entry,
                isOfAStep ? ending.toBuilder().clearWait().clearStepInputs().build() : ending,
                writes);
        feature.ended(entry, isOfAStep ? ended.toBuilder().setEnding(ending).build() : ended);
        return Verdict.newBuilder().setGranted(true).setEntry(ended).build();
    }

    private static boolean isAt(Entry entry, int transaction) {
        return entry.hasRound() && entry.getRounds() - 1 == transaction;
    }

    private static boolean isAt(Entry entry, int transaction, Phase phase) {
        return isAt(entry, transaction) && entry.getRound().getPhase() == phase;
    }
}
