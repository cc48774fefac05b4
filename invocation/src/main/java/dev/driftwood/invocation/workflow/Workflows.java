package dev.driftwood.invocation.workflow;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.MemberFindings;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowMember.Phase;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.store.object.StoreException;
import java.time.InstantSource;
import java.util.Optional;

/** Every shard's workflows, from any node. Each method throws {@link StoreException.Unavailable} if the home does not answer, and may be repeated. */
public record Workflows(GroupCalls groups, InstantSource wallClock, MonotonicClock clock) {
    public enum State {
        RUNNING,
        SUCCEEDED,
        FAILED,
        CANCELLED
    }

    public static State stateOf(WorkflowReport report) {
        Ending ending = report.getRoot().getEnding();
        if (report.getRoot().getPhase() != Phase.ENDED) {
            return State.RUNNING;
        } else if (!ending.hasFault()) {
            return State.SUCCEEDED;
        }
        return report.getWorkflow().getIsCancelled() ? State.CANCELLED : State.FAILED;
    }

    public static boolean mayRetry(WorkflowReport report) {
        return WorkflowRules.mayRetry(report.getWorkflow(), report.getRoot());
    }

    public Optional<WorkflowReport> find(String id) {
        return parse(query(id, ByteString.copyFromUtf8(id)));
    }

    /** All that the step's member relies on. */
    public MemberFindings findingsOf(WorkflowStep step) {
        ByteString query = FindingsTable.QUERY.concat(
                step.toBuilder().clearInputs().build().toByteString());
        return LedgerTable.parse(MemberFindings.parser(), query(step.getWorkflow(), query));
    }

    private ByteString query(String id, ByteString query) {
        try {
            return groups.query(InvocationIds.homeOf(id), WorkflowMachine.ID, query, deadline());
        } catch (NotApplied e) {
            throw unavailable(e);
        }
    }

    /** From its return on, no step begins but the last of each member. It does nothing if the workflow has been retried since. */
    public Optional<WorkflowReport> cancel(WorkflowReport found) {
        return propose(
                rootOf(found),
                WorkflowCommand.newBuilder()
                        .setCancel(true)
                        .setRetries(found.getWorkflow().getRetries()));
    }

    /** It does nothing unless the workflow still stands as it was found. */
    public Optional<WorkflowReport> retry(WorkflowReport found) {
        return propose(rootOf(found), WorkflowCommand.newBuilder().setRetry(true));
    }

    Optional<WorkflowReport> propose(WorkflowStep target, WorkflowCommand.Builder command) {
        return propose(Steps.homeOf(target), command.setTarget(target));
    }

    Optional<WorkflowReport> propose(GroupRecipient home, WorkflowCommand.Builder command) {
        try {
            ByteString encoded =
                    command.setNowMillis(wallClock.millis()).build().toByteString();
            return parse(groups.propose(home, WorkflowMachine.ID, encoded, deadline()));
        } catch (NotApplied e) {
            throw unavailable(e);
        } catch (OutcomeUnknown e) {
            throw new StoreException.OutcomeUnknown("the workflow's home did not confirm it: " + e.getMessage(), e);
        }
    }

    Deadline deadline() {
        return Deadline.after(clock, InvocationDeadline.CALL_PATIENCE);
    }

    private static WorkflowStep rootOf(WorkflowReport found) {
        return Steps.next(found.getWorkflow(), found.getRoot());
    }

    private static Optional<WorkflowReport> parse(ByteString answer) {
        return Optional.of(LedgerTable.parse(WorkflowReport.parser(), answer)).filter(WorkflowReport::hasWorkflow);
    }

    private static StoreException unavailable(NotApplied cause) {
        return new StoreException.Unavailable("the workflow's home cannot be reached: " + cause.getMessage(), cause);
    }
}
