package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowMember.Phase;
import dev.driftwood.invocation.wire.WorkflowMemberOrBuilder;
import dev.driftwood.invocation.wire.WorkflowOrBuilder;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import java.time.Duration;
import java.util.Optional;

/** One workflow while a command of its home changes it, and what the commands of every format do alike. */
abstract sealed class WorkflowRules permits WorkflowLedger, V51WorkflowLedger {
    static final Fault CANCELLED = Fault.newBuilder()
            .setCode("cancelled")
            .setMessage("the workflow was cancelled")
            .build();

    static final int MEMBERS_AT_ONCE = 256;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(500);

    final String id;
    final WorkflowTableEditor rows;
    final Workflow.Builder workflow;
    private final int revival;

    /** @param shard the table of any of the shard's machines */
    WorkflowRules(Table shard, ApplyContext context, String id) {
        this.id = id;
        revival = RecoveryEpoch.of(context.index()).revival();
        rows = new WorkflowTableEditor(shard.of(WorkflowMachine.ID));
        workflow = rows.workflow(id).orElse(Workflow.getDefaultInstance()).toBuilder();
    }

    static WorkflowRules of(Table shard, ApplyContext context, String id) {
        return shard.isCommandFromV51OrEarlier()
                ? new V51WorkflowLedger(shard, context, id)
                : new WorkflowLedger(shard, context, id);
    }

    abstract void begin(Request request);

    abstract void end(Entry unfinished, Ending ending);

    /** For a command that is meant for this instance, and does not forget it. */
    abstract void change(WorkflowCommand command);

    /** Whether a step that home does not know may be accepted. If it is, call {@link #begin}. */
    final boolean awaits(WorkflowStep step) {
        return Steps.isStart(step)
                ? !workflow.hasRequest()
                : awaiting(step).isPresent() && workflow.getRevival() == revival && !workflow.getHasLostWrites();
    }

    final WorkflowReport apply(WorkflowCommand command) {
        if (!isInstance(command.getTarget())) {
            return WorkflowReport.getDefaultInstance();
        } else if (command.hasForget()) {
            return isStillEnded(command.getTarget()) && mayForget()
                    ? forget(command.getForget())
                    : WorkflowReport.getDefaultInstance();
        }
        change(command);
        rows.save(workflow.build());
        return WorkflowMachine.reportOf(rows, id);
    }

    boolean mayForget() {
        return true;
    }

    static boolean mayRetry(WorkflowOrBuilder workflow, WorkflowMemberOrBuilder member) {
        return member.getEnding().hasFault()
                && !member.getIsFinal()
                && !workflow.getIsCancelled()
                && !workflow.getHasLostWrites()
                && !workflow.getIsExpired();
    }

    final boolean isInstance(WorkflowStep step) {
        return workflow.hasRequest() && workflow.getRequest().getSeed() == step.getInstance();
    }

    final boolean isStillEnded(WorkflowStep ofRoot) {
        WorkflowMember root = member(0);
        return root.getPhase() == Phase.ENDED && root.getTurn() == ofRoot.getTurn();
    }

    /** A step that was made before a cancel is not awaited after it. */
    final Optional<WorkflowMember> awaiting(WorkflowStep step) {
        return rows.member(id, step.getMember())
                .filter(member -> isInstance(step)
                        && member.getPhase() == Phase.READY
                        && member.getTurn() == step.getTurn()
                        && workflow.getIsCancelled() == step.getIsCancelled());
    }

    /** Saves the workflow, and returns its root for the caller to save. */
    final WorkflowMember.Builder start(Request request) {
        rows.add(workflow.setRevival(revival)
                .setRequest(request.toBuilder().setId(id).clearStep())
                .build());
        return WorkflowMember.newBuilder().setWorkflow(id).setArguments(request.getArguments());
    }

    /** For its notice and its event. Each end has a notice of its own, and higher seeds are its first step's requests. */
    final Entry asOneInvocation(WorkflowMemberOrBuilder root) {
        Request request = workflow.getRequest();
        return Entry.newBuilder()
                .setRequest(request.toBuilder().setSeed(request.getSeed() - root.getTurn()))
                .setAttempts(1)
                .setEnding(root.getEnding())
                .build();
    }

    private WorkflowReport forget(WorkflowCommand.Forget forget) {
        WorkflowReport.Builder more = WorkflowReport.newBuilder();
        workflow.setIsExpired(true);
        boolean hasFindings = !rows.removeSomeFindings(id);
        for (int dropped = 0; !hasFindings && dropped < MEMBERS_AT_ONCE && !rows.isEntryFull(); dropped++) {
            WorkflowMember last = member(workflow.getChildren());
            if (last.getHasState() && !(forget.hasDeletedState() && forget.getDeletedState() == last.getNumber())) {
                more.setStateToDelete(last.getNumber());
                break;
            }
            rows.remove(last);
            if (last.getNumber() == 0) {
                rows.remove(workflow.build());
                return more.build();
            }
            workflow.setChildren(last.getNumber() - 1);
        }
        rows.save(workflow.build());
        return more.setWorkflow(workflow).build();
    }

    final WorkflowMember member(int number) {
        return rows.member(id, number).orElseThrow();
    }

    static WorkflowMember.Builder endTurn(WorkflowMember member) {
        return member.toBuilder().setTurn(member.getTurn() + 1);
    }

    static long timeOfEnd(Entry unfinished, Ending ending) {
        return unfinished.getRequest().getTimeMillis()
                + Math.max(unfinished.getAgeMillis(), ending.getElapsedMicros() / 1000);
    }

    static boolean isWorthRepeating(Fault fault) {
        return !fault.getCode().isEmpty()
                && !fault.getOfFunction()
                && !fault.getCode().equals(Outbox.WRITES_LOST)
                && !fault.getCode().equals(CommitLedger.OBJECT_DELETED);
    }

    static long pauseMillis(WorkflowMemberOrBuilder failed) {
        return FIRST_PAUSE.toMillis() << failed.getFailures();
    }

    static Ending.Builder failure(Fault fault) {
        return Ending.newBuilder().setFault(fault);
    }
}
