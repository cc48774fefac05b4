package dev.driftwood.invocation.commit;

import static dev.driftwood.invocation.home.InvocationDeadline.COMMANDS_OF_A_ROUND;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.home.EarlyAnswers;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.PlannedKey;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.CommitResult;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.PreparedChanges;
import dev.driftwood.store.commit.ReceiptRequest;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The one transaction of a run: plan, stage the other keys, decide at one shard, apply, and finish. That shard is a key's or home's. If
 * home has every key, all the steps are one entry. {@code CommitLedger} says why that is safe.
 *
 * <p>Each method that tries it returns nothing if it wrote nothing and the same changes may be tried again.
 */
record RunTransaction(
        HomeSteps steps,
        ObjectCalls store,
        MonotonicClock clock,
        LongSupplier nonces,
        CommittingAttempt attempt,
        Ending ending,
        ChangeSet changes,
        PreparedChanges prepared,
        Duration patience,
        Consumer<String> gaveWayAt) {
    /** What a command needs beside its step: its addressee, and the tags around both. */
    private static final int MAX_STEP_BYTES = GroupCalls.MAX_COMMAND_BYTES - 1024;

    /** The plan of such a transaction has both the keys and the ending, and so many long names fit beside the largest. */
    private static final int MAX_KEYS_DECIDED_BY_ONE = 16;

    /** Rows that are not dropped in this time are dropped by whoever meets them. */
    private static final Duration DROP_PATIENCE = Duration.ofSeconds(1);

    private static final int COMMANDS_WITH_ROWS = 5;

    CommitOutcome run() throws HomeUnreachable {
        Optional<ObjectName> deciding = changes.inLine()
                .map(ChangeSet.InLine::name)
                .or(this::decidingAppend)
                .or(this::decidingOutput);
        deciding.ifPresent(prepared::leaveUnstaged);
        while (true) {
            Optional<Command.End> end = deciding.isPresent() ? Optional.empty() : inOneEntry();
            Optional<CommitOutcome> decision =
                    end.isPresent() ? tryOneEntry(end.get()) : tryTransaction(deciding.or(this::onlyKey));
            if (decision.isPresent()) {
                return decision.get();
            }
        }
    }

    /** A log that many share would serve one staged transaction at a time. An append that decides its transaction needs no row there. */
    private Optional<ObjectName> decidingAppend() {
        List<Change> all = changes.changes();
        List<Change> blind = all.stream()
                .filter(change -> change.expected().isEmpty() && change.edit() instanceof KeyEdit.Append)
                .toList();
        if (blind.size() != 1
                || all.size() == 1
                || all.size() > MAX_KEYS_DECIDED_BY_ONE
                || changes.inputs().checksListings()
                || inOneEntry().isPresent()) {
            return Optional.empty();
        }
        // If its shard were down, the other keys would be blocked for as long. So that shard must have just answered.
        store.commits().awaitTransactions(blind.getFirst().name(), deadline());
        return Optional.of(blind.getFirst().name());
    }

    private Optional<ObjectName> onlyKey() {
        return needsRows() ? Optional.empty() : Optional.of(prepared.names().getFirst());
    }

    private boolean needsRows() {
        return changes.changes().size() > 1 || changes.inputs().checksListings();
    }

    /**
     * A few outputs of which none is at home are decided by the least, which saves two entries. If its shard were down, the others
     * would be blocked for as long. But a run that only replaces keys has just had that key's turn, so the shard has just answered.
     */
    private Optional<ObjectName> decidingOutput() {
        List<Change> all = changes.changes();
        return all.size() > 1
                        && all.size() <= MAX_KEYS_DECIDED_BY_ONE
                        && all.stream()
                                .allMatch(change ->
                                        change.expected().isEmpty() && !(change.edit() instanceof KeyEdit.Append))
                        && prepared.forPlanAt(home()).isEmpty()
                ? prepared.names().stream().min(Comparator.comparing(ObjectName::toString))
                : Optional.empty();
    }

    private Optional<Command.End> inOneEntry() {
        return prepared.forOneEntryAt(home())
                .map(change -> Command.End.newBuilder()
                        .setEnding(ending)
                        .addAllKeys(changes.changes().stream()
                                .map(RunTransaction::planned)
                                .toList())
                        .setChange(change)
                        .setReceiptLifeMillis(maySplitFromHome() ? receiptLife().toMillis() : 0)
                        .build())
                .filter(end -> end.getSerializedSize() <= MAX_STEP_BYTES);
    }

    private boolean maySplitFromHome() {
        return changes.changes().stream()
                .anyMatch(change -> !(change.edit() instanceof KeyEdit.None)
                        && !change.name().hash().equals(home()));
    }

    /** An event may be delivered again long after its invocation's record has gone, and its workflow's steps with it. */
    private Duration receiptLife() {
        boolean isForAnEvent =
                attempt.request().hasOrigin() || attempt.request().getStep().hasOrigin();
        Duration least = isForAnEvent ? RecordRetention.LEAST_FOR_DELIVERIES : Duration.ZERO;
        return Collections.max(List.of(least, steps.homes().retention().length()));
    }

    private Optional<CommitOutcome> tryOneEntry(Command.End end) throws HomeUnreachable {
        Verdict verdict = steps.end(attempt, end);
        if (!verdict.hasStoreAnswer()) {
            return Optional.of(HomeSteps.conclusionOf(verdict));
        }
        Optional<CommitResult> result = prepared.interpret(verdict.getStoreAnswer(), deadline());
        if (verdict.getGranted()) {
            return Optional.of(HomeSteps.conclusionOf(verdict));
        }
        return result.isPresent() ? afterRefusal(result.get()) : Optional.empty();
    }

    /** @param deciding the key whose write decides it, unless home does */
    private Optional<CommitOutcome> tryTransaction(Optional<ObjectName> deciding) throws HomeUnreachable {
        requireTimeToPlan();
        CommitRound planned = describe(deciding);
        Verdict plan = plan(planned);
        if (!plan.getGranted()) {
            return Optional.of(HomeSteps.conclusionOf(plan));
        }
        Transaction transaction = transactionOf(plan, deciding);
        CommitResult staging;
        try {
            staging = deciding.isPresent() && changes.changes().size() == 1
                    ? new CommitResult.Staged()
                    : prepared.stage(transaction, plan.getMark(), answerOfHome(plan), deadline());
        } catch (StoreException failure) {
            // Otherwise home could neither fail the invocation nor run it again until a silent shard returns.
            bar(transaction, deciding, plan);
            abort(transaction, Optional.empty());
            throw failure;
        }
        if (staging instanceof CommitResult.Staged && (!needsRows() || hasTimeToDecide())) {
            return deciding.isPresent()
                    ? decideAtKey(transaction, planned, deciding.get(), plan)
                    : decideAtHome(transaction, planned);
        }
        bar(transaction, deciding, plan);
        abort(transaction, contestedKeyOf(staging));
        return staging instanceof CommitResult.Staged ? Optional.empty() : afterRefusal(staging);
    }

    private CommitRound describe(Optional<ObjectName> deciding) {
        List<Change> listed = changes.changes().stream()
                .filter(change ->
                        deciding.equals(Optional.of(change.name())) || !(change.edit() instanceof KeyEdit.None))
                .toList();
        CommitRound.Builder transaction = CommitRound.newBuilder()
                .addAllKeys(listed.stream().map(RunTransaction::planned).toList());
        deciding.ifPresent(key -> transaction
                .setPhase(CommitRound.Phase.DIRECT)
                .setDecidingKey(listed.stream().map(Change::name).toList().indexOf(key))
                .setEnding(ending)
                .setIsAnsweredAtWrite(!needsRows() && attempt.waitingClient().isPresent()));
        return transaction.build();
    }

    /** For a transaction whose deciding write was never sent. The bar only tells those who wait for its rows that it is over. */
    private void bar(Transaction transaction, Optional<ObjectName> deciding, Verdict plan) {
        try {
            deciding.ifPresent(key -> store.commits().settle(transaction, key, plan.getMark(), whileHeard()));
        } catch (StoreException.DiskFull _) {
            // Nobody else can send that write, so it never applies.
        }
    }

    private Optional<CommitOutcome> decideAtHome(Transaction transaction, CommitRound planned) throws HomeUnreachable {
        Verdict decided = steps.homes().decide(transaction, ending);
        if (decided.getGranted()) {
            return finish(transaction, planned, versionsOf(decided.getAppliedList()));
        }
        drop(transaction);
        return decided.hasEntry() ? Optional.of(HomeSteps.conclusionOf(decided)) : Optional.empty();
    }

    private Optional<CommitOutcome> decideAtKey(
            Transaction transaction, CommitRound planned, ObjectName deciding, Verdict plan) throws HomeUnreachable {
        CommitResult result;
        try {
            result = changes.inLine().isPresent()
                    ? prepared.commitInLine(transaction, plan.getMark(), eachWhileHeard())
                    : prepared.commitOne(transaction, plan.getMark(), eachWhileHeard());
        } catch (StoreException.DiskFull full) {
            abort(transaction, Optional.empty());
            throw full;
        } catch (StoreException silence) {
            if (planned.getIsAnsweredAtWrite()) {
                new EarlyAnswers(steps.homes(), clock).renounce(attempt.number(), transaction.number());
            }
            throw silence;
        }
        if (!(result instanceof CommitResult.Applied(var writes))) {
            abort(transaction, contestedKeyOf(result));
            return afterRefusal(result);
        }
        // A write that made no version is left to home, which knows what that means.
        WriteResult.Written write = writes.get(deciding);
        if (!planned.getIsAnsweredAtWrite() || write == null || write.version() == 0) {
            return finish(transaction, planned, writes);
        }
        attempt.waitingClient()
                .orElseThrow()
                .accept(EarlyAnswers.outcomeOf(attempt.number(), attempt.request(), plan, planned, write));
        steps.finishAnswered(transaction, planned, writes);
        return Optional.of(new CommitOutcome.Ended(Optional.empty()));
    }

    /** Home's own keys are staged with the plan, if there are keys to stage. */
    private Verdict plan(CommitRound transaction) throws HomeUnreachable {
        Duration receiptLife = receiptLife();
        Command.Plan.Builder command = Command.Plan.newBuilder()
                .setNonce(nonces.getAsLong())
                .setRound(transaction)
                .setReceiptLifeMillis(receiptLife.toMillis());
        if (needsRows()) {
            prepared.forPlanAt(home())
                    .filter(change -> transaction.getSerializedSize() + change.size() <= MAX_STEP_BYTES)
                    .ifPresent(command::setChange);
        }
        Verdict plan = steps.plan(attempt, command.build());
        prepared.leaveReceipts(new ReceiptRequest(plan.getReceiptLabel(), receiptLife));
        return plan;
    }

    private static Optional<ByteString> answerOfHome(Verdict plan) {
        return plan.hasStoreAnswer() ? Optional.of(plan.getStoreAnswer()) : Optional.empty();
    }

    private static Map<ObjectName, WriteResult.Written> versionsOf(List<AppliedWrite> writes) {
        return writes.stream()
                .collect(Collectors.toMap(
                        write -> ObjectName.ofStored(write.getKey()),
                        write -> new WriteResult.Written(write.getVersion(), write.getSize(), "")));
    }

    /** Applies the transaction to the keys that its decision has not written, and ends the invocation. */
    private Optional<CommitOutcome> finish(
            Transaction transaction, CommitRound planned, Map<ObjectName, WriteResult.Written> decided)
            throws HomeUnreachable {
        var writes = store.commits().applyBeside(transaction, decided, prepared.names(), whileHeard());
        return Optional.of(HomeSteps.conclusionOf(steps.homes().finish(transaction, planned, writes)));
    }

    /** Only this coordinator could have committed the transaction, so it is over whatever home answers. A direct one must be barred, or have reached no log. */
    private void abort(Transaction transaction, Optional<ObjectName> contested) throws HomeUnreachable {
        var _ = steps.homes().abort(transaction, transaction.decidedAt().isPresent(), contested);
        if (needsRows()) {
            drop(transaction);
        }
    }

    private void drop(Transaction transaction) {
        try {
            store.commits().drop(transaction, prepared.names(), Deadline.after(clock, DROP_PATIENCE));
        } catch (StoreException _) {
            // Each shard's leader asks home about the rows that stay.
        }
    }

    private Optional<CommitOutcome> afterRefusal(CommitResult result) throws HomeUnreachable {
        return switch (result) {
            case CommitResult.Conflict(var name) -> Optional.of(new CommitOutcome.Conflict(name));
            case CommitResult.Rejected(var name, var reason) -> Optional.of(afterRejection(name, reason));
            case CommitResult.GaveWay(var name) -> {
                gaveWayAt.accept(name.toString());
                store.commits().awaitTransactions(name, deadline());
                yield Optional.empty();
            }
            case CommitResult.Barred _ -> Optional.empty();
            case CommitResult.Applied _, CommitResult.Staged _ -> throw new IllegalStateException("not refused");
        };
    }

    private CommitOutcome afterRejection(ObjectName name, WriteResult.Reason reason) throws HomeUnreachable {
        Ending failure = reason == WriteResult.Reason.OBJECT_DELETED
                ? failed(ending, CommitLedger.OBJECT_DELETED, name + " has been deleted, so nothing was written", false)
                : failed(ending, "write_rejected", "cannot write " + name + ": " + reason.message(), true);
        return HomeSteps.conclusionOf(
                steps.end(attempt, Command.End.newBuilder().setEnding(failure).build()));
    }

    /** The ending of a run that succeeded but cannot be committed. It keeps the run's log and trace. */
    static Ending failed(Ending ending, String code, String message, boolean isFunctionsFault) {
        return ending.toBuilder()
                .clearResult()
                .clearWait()
                .clearAfterCommit()
                .setFault(Fault.newBuilder().setCode(code).setMessage(message).setOfFunction(isFunctionsFault))
                .build();
    }

    private static Optional<ObjectName> contestedKeyOf(CommitResult result) {
        return switch (result) {
            case CommitResult.Conflict(var name) -> Optional.of(name);
            case CommitResult.GaveWay(var name) -> Optional.of(name);
            default -> Optional.empty();
        };
    }

    private static PlannedKey planned(Change change) {
        // A delete of a key that is checked to be absent is a lock that was made and removed again.
        boolean isAbsent = change.expected().filter(stamp -> !stamp.exists()).isPresent();
        PlannedKey.Report report = switch (change.edit()) {
            case KeyEdit.Put _ -> PlannedKey.Report.VERSION;
            case KeyEdit.Append _ -> PlannedKey.Report.VERSION_AND_SIZE;
            case KeyEdit.Delete _ ->
                isAbsent && change.version() == 0 ? PlannedKey.Report.NOTHING : PlannedKey.Report.VERSION;
            case KeyEdit.None _ -> PlannedKey.Report.NOTHING;
        };
        return PlannedKey.newBuilder()
                .setName(change.name().toString())
                .setReport(change.name().bucket().equals(ObjectName.SYSTEM_BUCKET) ? PlannedKey.Report.NOTHING : report)
                .build();
    }

    private Transaction transactionOf(Verdict plan, Optional<ObjectName> deciding) {
        Transaction transaction = attempt.number().transaction(plan.getRound(), attempt.request());
        return deciding.map(transaction::decidedBy).orElse(transaction);
    }

    private KeyHash home() {
        return InvocationIds.homeOf(attempt.request().getId());
    }

    /**
     * A send that would not get through its whole transaction is refused. An accepted one has nothing to lose by trying for as long as it
     * could still be decided. After that it is left to its home, which may know of an outage that has earned it more time.
     */
    private void requireTimeToPlan() throws HomeUnreachable {
        if (!hasTimeFor(needsRows() && !attempt.isAccepted() ? COMMANDS_WITH_ROWS : COMMANDS_OF_A_ROUND)) {
            steps.block(
                    attempt,
                    HomeClient.blockedAt(slowestKey()).toBuilder()
                            .setIsOverloaded(true)
                            .build());
            throw new StoreException.Unavailable("its commit would take longer than the invocation has left", null);
        }
    }

    private ObjectName slowestKey() {
        return Collections.max(
                prepared.names(), Comparator.comparing(name -> steps.homes().commandTime(List.of(name.hash()))));
    }

    private boolean hasTimeFor(int commands) {
        return callsDeadline().leavesTimeFor(commands, steps.homes().commandTime(shards()));
    }

    private boolean hasTimeToDecide() {
        return callsDeadline()
                .leavesTimeToEndWith(COMMANDS_OF_A_ROUND, steps.homes().commandTime(shards()));
    }

    private InvocationDeadline callsDeadline() {
        return attempt.deadline().orElseGet(() -> InvocationDeadline.after(clock, InvocationDeadline.GIVE_UP_AFTER));
    }

    private List<KeyHash> shards() {
        return Stream.concat(Stream.of(home()), prepared.names().stream().map(ObjectName::hash))
                .toList();
    }

    /** For a step that is of no use once the invocation's time is over. */
    private Deadline deadline() {
        return steps.homes().stepDeadline(shards(), patience, callsDeadline().moment());
    }

    /** For a step that home would otherwise have to repeat. */
    private Deadline whileHeard() {
        return eachWhileHeard().get();
    }

    /** For a write that may be held up and sent again. A shard that has just answered is not silent. */
    private Supplier<Deadline> eachWhileHeard() {
        Deadline latest = Deadline.after(clock, InvocationDeadline.PROMISED_ANSWER);
        return () -> steps.homes().stepDeadline(shards(), patience, latest);
    }
}
