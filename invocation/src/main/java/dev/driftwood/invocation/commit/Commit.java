package dev.driftwood.invocation.commit;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationIds;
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
import dev.driftwood.store.commit.Edit;
import dev.driftwood.store.commit.PreparedChanges;
import dev.driftwood.store.commit.Round;
import dev.driftwood.store.commit.Turn;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Takes the changes of one run by the shortest path that they allow. {@code CommitLedger} has the paths, and why they are safe.
 *
 * <p>Each method that tries a path returns nothing if it wrote nothing and the same changes may be tried again.
 */
record Commit(
        HomeSteps steps,
        ObjectCalls store,
        MonotonicClock clock,
        LongSupplier nonces,
        Participant attempt,
        Ending ending,
        ChangeSet changes,
        PreparedChanges prepared,
        Duration patience) {
    /** What a command needs beside its step: its addressee, and the tags around both. */
    private static final int MAX_STEP_BYTES = GroupCalls.MAX_COMMAND_BYTES - 1024;

    /** Rows that are not dropped in this time are dropped by whoever meets them. */
    private static final Duration DROP_PATIENCE = Duration.ofSeconds(1);

    /** Enough to commit one round. The turn ends sooner, with the write. */
    private static final Duration TURN_LEASE = Duration.ofSeconds(1);

    /** It needs no limit of its own, since home grants no step once it has given up. */
    Decision run() throws HomeUnreachable {
        while (true) {
            Optional<Command.End> inOneEntry = inOneEntry();
            Optional<Decision> decision = inOneEntry.isPresent()
                    ? tryOneEntry(inOneEntry.get())
                    : changes.changes().size() == 1 ? tryDirectRound() : tryStagedRound();
            if (decision.isPresent()) {
                return decision.get();
            }
        }
    }

    private Optional<Command.End> inOneEntry() {
        return prepared.forOneEntryAt(home())
                .map(change -> Command.End.newBuilder()
                        .setEnding(ending)
                        .addAllKeys(
                                changes.changes().stream().map(Commit::planned).toList())
                        .setChange(change)
                        .build())
                .filter(end -> end.getSerializedSize() <= MAX_STEP_BYTES);
    }

    private Optional<Decision> tryOneEntry(Command.End end) throws HomeUnreachable {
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

    private Optional<Decision> tryDirectRound() throws HomeUnreachable {
        Change only = changes.changes().getFirst();
        CommitRound direct = CommitRound.newBuilder()
                .setPhase(CommitRound.Phase.DIRECT)
                .addKeys(planned(only))
                .setEnding(ending)
                .build();
        Verdict plan = steps.plan(attempt, planOf(direct).build());
        if (!plan.getGranted()) {
            return Optional.of(HomeSteps.conclusionOf(plan));
        }
        Round round = roundOf(plan);
        CommitResult result;
        try {
            result = prepared.commitOne(round, plan.getMark(), deadline());
        } catch (StoreException.DiskFull full) {
            Optional<WriteResult.Written> written =
                    store.commits().settle(round, only.name(), plan.getMark(), deadline());
            if (written.isPresent()) {
                return finish(round, direct, Map.of(only.name(), written.get()));
            }
            var _ = steps.homes().abort(round, true, Optional.empty());
            throw full;
        }
        if (result instanceof CommitResult.Applied(var writes)) {
            return finish(round, direct, writes);
        }
        var _ = steps.homes().abort(round, true, contestedKeyOf(result));
        return afterRefusal(result);
    }

    private Optional<Decision> tryStagedRound() throws HomeUnreachable {
        CommitRound open = CommitRound.newBuilder()
                .addAllKeys(changes.changes().stream()
                        .filter(change -> !(change.edit() instanceof Edit.None))
                        .map(Commit::planned)
                        .toList())
                .build();
        Command.Plan.Builder command = planOf(open);
        prepared.forPlanAt(home())
                .filter(change -> open.getSerializedSize() + change.size() <= MAX_STEP_BYTES)
                .ifPresent(command::setChange);
        Verdict plan = steps.plan(attempt, command.build());
        if (!plan.getGranted()) {
            return Optional.of(HomeSteps.conclusionOf(plan));
        }
        Round round = roundOf(plan);
        CommitResult result = stage(round, plan);
        if (!(result instanceof CommitResult.Staged)) {
            abort(round, contestedKeyOf(result));
            return afterRefusal(result);
        }
        Verdict decided = steps.homes().decide(round, ending);
        if (decided.getGranted()) {
            return finish(round, open, apply(round, decided.getAppliedList()));
        }
        drop(round);
        return decided.hasEntry() ? Optional.of(HomeSteps.conclusionOf(decided)) : Optional.empty();
    }

    private CommitResult stage(Round round, Verdict plan) throws HomeUnreachable {
        try {
            Optional<ByteString> atHome = plan.hasStoreAnswer() ? Optional.of(plan.getStoreAnswer()) : Optional.empty();
            return prepared.stage(round, plan.getMark(), atHome, deadline());
        } catch (StoreException failure) {
            abort(round, Optional.empty());
            throw failure;
        }
    }

    private Map<ObjectName, WriteResult.Written> apply(Round round, List<AppliedWrite> atHome) {
        Map<ObjectName, WriteResult.Written> writes = new HashMap<>();
        atHome.forEach(write -> writes.put(
                ObjectName.parse(write.getKey()), new WriteResult.Written(write.getVersion(), write.getSize(), "")));
        List<ObjectName> rest = prepared.names().stream()
                .filter(name -> !writes.containsKey(name))
                .toList();
        writes.putAll(store.commits().apply(round, rest, deadline()));
        return writes;
    }

    private Optional<Decision> finish(Round round, CommitRound planned, Map<ObjectName, WriteResult.Written> writes)
            throws HomeUnreachable {
        return Optional.of(HomeSteps.conclusionOf(steps.homes().finish(round, planned, writes)));
    }

    /** Only this coordinator could have committed the round, so it is over whatever home answers. */
    private void abort(Round round, Optional<ObjectName> contested) throws HomeUnreachable {
        var _ = steps.homes().abort(round, false, contested);
        drop(round);
    }

    private void drop(Round round) {
        try {
            store.commits().drop(round, prepared.names(), Deadline.after(clock, DROP_PATIENCE));
        } catch (StoreException _) {
            // Each shard's leader asks home about the rows that stay.
        }
    }

    private Optional<Decision> afterRefusal(CommitResult result) throws HomeUnreachable {
        return switch (result) {
            case CommitResult.Conflict(var name) -> Optional.of(new Decision.Conflict(name));
            case CommitResult.Rejected(var name, var reason) -> Optional.of(afterRejection(name, reason));
            case CommitResult.GaveWay(var name) -> {
                long holder = changes.turnHolder() != 0 ? changes.turnHolder() : nonces.getAsLong() | 1;
                var _ = store.lookUpInTurn(
                        name, new Turn(holder, TURN_LEASE, patience.dividedBy(2), false), deadline());
                yield Optional.empty();
            }
            case CommitResult.Barred _ -> Optional.empty();
            case CommitResult.Applied _, CommitResult.Staged _ -> throw new IllegalStateException("not refused");
        };
    }

    private Decision afterRejection(ObjectName name, WriteResult.Reason reason) throws HomeUnreachable {
        Ending failure = failed(ending, "write_rejected", "cannot write " + name + ": " + reason.message(), true);
        return HomeSteps.conclusionOf(
                steps.end(attempt, Command.End.newBuilder().setEnding(failure).build()));
    }

    /** The ending of a run that succeeded but cannot be committed. It keeps the run's log and trace. */
    static Ending failed(Ending ending, String code, String message, boolean isFunctionsFault) {
        return ending.toBuilder()
                .clearResult()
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
            case Edit.Put _ -> PlannedKey.Report.VERSION;
            case Edit.Append _ -> PlannedKey.Report.VERSION_AND_SIZE;
            case Edit.Delete _ ->
                isAbsent && change.version() == 0 ? PlannedKey.Report.NOTHING : PlannedKey.Report.VERSION;
            case Edit.None _ -> PlannedKey.Report.NOTHING;
        };
        return PlannedKey.newBuilder()
                .setName(change.name().toString())
                .setReport(report)
                .build();
    }

    private Command.Plan.Builder planOf(CommitRound round) {
        return Command.Plan.newBuilder().setNonce(nonces.getAsLong()).setRound(round);
    }

    private Round roundOf(Verdict plan) {
        return attempt.number().round(plan.getRound(), attempt.request());
    }

    private KeyHash home() {
        return InvocationIds.homeOf(attempt.request().getId());
    }

    private Deadline deadline() {
        return Deadline.after(clock, patience);
    }
}
