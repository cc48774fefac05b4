package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ObjectMachine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Commits an attempt's steps at its home. If it started early, the first goes by its gateway, with the acceptance. */
record HomeSteps(HomeClient homes, WaitingGateways gateways, Executor background) {
    /** Room for an output that is kept in the log. Every resend of an id makes a claim, though only one is accepted. */
    private static final int MAX_CLAIMED_BYTES = ObjectMachine.MAX_INLINE_BYTES + (8 << 10);

    Verdict end(CommittingAttempt attempt, Command.End ending) throws HomeUnreachable {
        Command.End end = ending.toBuilder().setIsUrgent(isUrgent(attempt)).build();
        return take(
                attempt,
                FirstStep.newBuilder().setEnd(end),
                Command.newBuilder().setEnd(end));
    }

    Verdict plan(CommittingAttempt attempt, Command.Plan transaction) throws HomeUnreachable {
        Command.Plan plan =
                transaction.toBuilder().setIsUrgent(isUrgent(attempt)).build();
        return take(
                attempt,
                FirstStep.newBuilder().setPlan(plan),
                Command.newBuilder().setPlan(plan));
    }

    /**
     * For a transaction whose client has been answered. Its attempt ends at once, unless its ending needs its permit, or home is so slow that
     * it would take the attempt's silence for a loss.
     */
    void finishAnswered(Transaction transaction, CommitRound planned, Map<ObjectName, WriteResult.Written> writes)
            throws HomeUnreachable {
        if (planned.getEnding().getSerializedSize() > CommitAdmission.SMALL_ENDING_BYTES
                || homes.commandTime(List.of(transaction.home())).compareTo(GroupCalls.LONGEST_WAIT_FOR_AN_ENTRY) > 0) {
            var _ = homes.finish(transaction, planned, writes);
            return;
        }
        background.execute(() -> homes.finishAlong(transaction, planned, writes));
    }

    /** Has the send refused if it is not accepted yet. Otherwise home waits for the shard before it tries again. */
    void block(CommittingAttempt attempt, Blocked blocked) throws HomeUnreachable {
        var _ = claim(attempt, FirstStep.newBuilder().setBlocked(blocked).build());
        if (attempt.isAccepted() && !blocked.getIsOverloaded()) {
            homes.block(attempt.number(), blocked);
        }
    }

    /** Losing a key does not get a send accepted, since it may have a long queue ahead of it. */
    Optional<Request> wholeRequestOf(CommittingAttempt attempt) throws HomeUnreachable {
        Request request = attempt.request();
        if (!attempt.isAccepted()) {
            Optional<Acceptance> answer = gateways.claim(
                    request, FirstStep.newBuilder().setRunsAgain(true).build());
            if (answer.filter(Acceptance::hasNumber).isEmpty()) {
                return answer.filter(Acceptance::getIsOpen)
                        .map(open -> request.toBuilder()
                                .setArguments(open.getArguments())
                                .build());
            }
            attempt.acceptedAs(InvocationNumber.of(answer.orElseThrow().getNumber()));
        }
        return homes.findUnfinished(request.getId(), attempt.number()).map(Entry::getRequest);
    }

    /** For a verdict after which the attempt has nothing left to do. */
    static CommitOutcome conclusionOf(Verdict verdict) {
        if (verdict.getEntry().hasEnding()) {
            return new CommitOutcome.Ended(Optional.of(verdict.getEntry()));
        }
        // The gateway keeps the entry of an ending that came with the acceptance.
        return verdict.getGranted()
                ? new CommitOutcome.Ended(Optional.empty())
                : new CommitOutcome.Stopped("its send was not accepted, or another attempt is committing");
    }

    private static boolean isUrgent(CommittingAttempt attempt) {
        return attempt.holdsTurn() || attempt.isNearlyDue();
    }

    private Verdict take(CommittingAttempt attempt, FirstStep.Builder asFirst, Command.Builder asCommand)
            throws HomeUnreachable {
        FirstStep step = asFirst.build();
        Optional<Verdict> claimed =
                claim(attempt, step.getSerializedSize() <= MAX_CLAIMED_BYTES ? step : FirstStep.getDefaultInstance());
        return claimed.isPresent() || !attempt.isAccepted()
                ? claimed.orElseGet(Verdict::getDefaultInstance)
                : homes.propose(attempt.number(), asCommand);
    }

    /** Returns home's verdict on the step, if the acceptance was still due and has carried it. */
    private Optional<Verdict> claim(CommittingAttempt attempt, FirstStep step) {
        if (attempt.isAccepted()) {
            return Optional.empty();
        }
        Optional<Acceptance> acceptance =
                gateways.claim(attempt.request(), step).filter(Acceptance::hasNumber);
        acceptance.ifPresent(accepted -> attempt.acceptedAs(InvocationNumber.of(accepted.getNumber())));
        return acceptance.filter(Acceptance::hasFirstStep).map(Acceptance::getFirstStep);
    }
}
