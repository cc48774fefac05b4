package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowMember.Phase;
import dev.driftwood.invocation.wire.WorkflowOrBuilder;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.wire.WorkflowWait;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import java.time.Duration;
import java.util.Optional;

/**
 * The rules of one workflow, while a command of its home changes it. Its root and all its children are <em>members</em>.
 *
 * <pre>
 *   READY --accepted--> RUNNING --+-- calls --> WAITING -- its last child ends --> READY
 *                                 +-- sleeps, or the platform fails the step ----> READY
 *                                 +-- returns or fails --> ENDED -- a retry -----> READY or WAITING
 * </pre>
 *
 * <h2>Why every step and every child takes effect exactly once</h2>
 *
 * <ol>
 *   <li><b>All members share a log</b> with their steps' records and their saved states, since all have the hash of the workflow's id.
 *   <li><b>Acceptance takes a turn.</b> Home accepts a step only in a command that finds its member ready at that turn. A turn ends with
 *       its step, so a member has one step at a time, and a late or rival send is denied.
 *   <li><b>The continuation is one of the step's writes,</b> so the two are committed together, or not at all.
 *   <li><b>The command that ends the step says what follows.</b> It makes the children, or gives the parent the report. A step that has
 *       failed has written nothing, so the next one starts from the same continuation and repeats nothing.
 * <li><b>A revived home</b> may have forgotten steps that wrote, so it accepts no step of an earlier workflow. Their receipts bear the
 *       name of the workflow's start, or of its event, so one that it has forgotten altogether is not started again.
 * </ol>
 *
 * The {@link WorkflowDispatcher} only proposes, so it may crash, lag or have a rival. Clocks decide only when.
 */
final class WorkflowLedger {
    static final Fault CANCELLED = Fault.newBuilder()
            .setCode("cancelled")
            .setMessage("the workflow was cancelled")
            .build();

    private static final Duration FIRST_PAUSE = Duration.ofMillis(500);
    private static final int FORGOTTEN_AT_ONCE = 256;

    private final int revival;
    private final TriggerDeliveries deliveries;
    private final WorkflowTable.Editor rows;
    private final String id;
    private final Workflow.Builder workflow;

    /** @param shard the table of any of the shard's machines */
    WorkflowLedger(Table shard, ApplyContext context, String id) {
        this.id = id;
        revival = RecoveryEpoch.of(context.index()).revival();
        deliveries = new TriggerDeliveries(shard, context);
        rows = new WorkflowTable.Editor(shard.of(WorkflowMachine.ID));
        workflow = rows.workflow(id).orElse(Workflow.getDefaultInstance()).toBuilder();
    }

    /** Whether a step that home does not know may be accepted. If it is, call {@link #begin}. */
    boolean awaits(WorkflowStep step) {
        return Steps.isStart(step)
                ? !workflow.hasRequest()
                : awaiting(step).isPresent() && workflow.getRevival() == revival;
    }

    WorkflowReport apply(WorkflowCommand command) {
        WorkflowStep target = command.getTarget();
        if (!isInstance(target)) {
            return WorkflowReport.getDefaultInstance();
        }
        WorkflowMember root = member(0);
        boolean isStillEnded = root.getPhase() == Phase.ENDED && root.getTurn() == target.getTurn();
        long now = command.getNowMillis();
        if (command.hasForget()) {
            return isStillEnded ? forget(command.getForget()) : WorkflowReport.getDefaultInstance();
        } else if (command.hasFail()) {
            awaiting(target).ifPresent(member -> conclude(endTurn(member), failure(command.getFail()), now));
        } else if (command.hasCancel() && root.getPhase() != Phase.ENDED && !workflow.getIsCancelled()) {
            workflow.setIsCancelled(true);
            wake(root, now);
        } else if (command.hasRetry() && isStillEnded && mayRetry(workflow, root)) {
            retry(root, now);
        }
        rows.save(workflow.build());
        return WorkflowMachine.reportOf(rows, id);
    }

    static boolean mayRetry(WorkflowOrBuilder workflow, WorkflowMember member) {
        return member.getEnding().hasFault()
                && !member.getIsFinal()
                && !workflow.getIsCancelled()
                && !workflow.getIsExpired();
    }

    private boolean isInstance(WorkflowStep step) {
        return workflow.hasRequest() && workflow.getRequest().getSeed() == step.getInstance();
    }

    /** A step that was made before a cancel is not awaited after it. */
    private Optional<WorkflowMember> awaiting(WorkflowStep step) {
        return rows.member(id, step.getMember())
                .filter(member -> isInstance(step)
                        && member.getPhase() == Phase.READY
                        && member.getTurn() == step.getTurn()
                        && workflow.getIsCancelled() == step.getIsCancelled());
    }

    void begin(Request request) {
        WorkflowMember.Builder member;
        if (Steps.isStart(request.getStep())) {
            rows.add(workflow.setRevival(revival)
                    .setRequest(request.toBuilder().setId(id).clearStep())
                    .build());
            member = WorkflowMember.newBuilder().setWorkflow(id).setArguments(request.getArguments());
        } else {
            member = member(request.getStep().getMember()).toBuilder();
        }
        if (member.getCode().getHash().isEmpty()) {
            member.setCode(request.getCode());
        }
        rows.save(member.setPhase(Phase.RUNNING));
    }

    void end(Entry unfinished, Ending ending) {
        Request request = unfinished.getRequest();
        WorkflowStep step = request.getStep();
        long now = request.getTimeMillis() + Math.max(unfinished.getAgeMillis(), ending.getElapsedMicros() / 1000);
        WorkflowMember.Builder member = endTurn(member(step.getMember()));
        workflow.setCpuMicros(workflow.getCpuMicros() + ending.getCpuMicros());
        deliveries.park(unfinished);
        if (!ending.hasFault()) {
            member.setSteps(member.getSteps() + 1).clearFailures().setHasState(ending.hasWait());
        } else if (isWorthRepeating(ending.getFault())) {
            // Waiting for a shard that is down says nothing about the function, so it uses up no retry.
            member.setFailures(member.getFailures() + (unfinished.hasBlocked() ? 0 : 1));
        }
        if (isWorthRepeating(ending.getFault()) && member.getFailures() <= WorkflowLimits.MAX_RETRIES_OF_A_STEP) {
            sleep(member, now + (FIRST_PAUSE.toMillis() << member.getFailures()));
        } else if (step.getIsCancelled()) {
            conclude(member, failure(CANCELLED).setLog(ending.getLog()), now);
        } else if (ending.hasWait()) {
            suspend(member, ending, now);
        } else {
            conclude(member, ending.toBuilder(), now);
        }
        rows.save(workflow.build());
    }

    private static boolean isWorthRepeating(Fault fault) {
        return !fault.getCode().isEmpty()
                && !fault.getOfFunction()
                && !fault.getCode().equals(Outbox.WRITES_LOST)
                && !fault.getCode().equals(CommitLedger.OBJECT_DELETED);
    }

    private void suspend(WorkflowMember.Builder member, Ending ending, long now) {
        WorkflowWait wait = ending.getWait();
        member.setCheckpoints(member.getCheckpoints() + 1).clearArguments().clearReportsSize();
        Optional<Fault> passed = WorkflowLimits.passedBy(workflow.build(), member.build(), wait, now);
        if (passed.isPresent()) {
            conclude(member.setIsFinal(true), failure(passed.get()).setLog(ending.getLog()), now);
            return;
        }
        Code code = wait.getFunction().isEmpty()
                ? member.getCode()
                : Grants.of(member.getCode())
                        .applyTo(Code.newBuilder()
                                .setFunction(wait.getFunction())
                                .build());
        member.setFirstChild(workflow.getChildren() + 1)
                .setChildren(wait.getArgumentsCount())
                .setChildrenLeft(wait.getArgumentsCount())
                .setEnding(Ending.newBuilder().setLog(member.getNumber() == 0 ? ending.getLog() : ""));
        for (String arguments : wait.getArgumentsList()) {
            workflow.setChildren(workflow.getChildren() + 1);
            makeReady(
                    WorkflowMember.newBuilder()
                            .setWorkflow(id)
                            .setNumber(workflow.getChildren())
                            .setParent(member.getNumber())
                            .setDepth(member.getDepth() + 1)
                            .setCode(code)
                            .setArguments(arguments),
                    now);
        }
        if (wait.getUntilMillis() > 0 && wait.getArgumentsCount() == 0 && !workflow.getIsCancelled()) {
            sleep(member, wait.getUntilMillis());
        } else {
            awaitChildren(member, now);
        }
    }

    private void awaitChildren(WorkflowMember.Builder member, long millis) {
        if (member.getChildrenLeft() > 0) {
            rows.save(member.setPhase(Phase.WAITING));
        } else {
            makeReady(member, millis);
        }
    }

    private void makeReady(WorkflowMember.Builder member, long millis) {
        rows.save(member.setPhase(Phase.READY).setIsSleeping(false).setMillis(millis));
    }

    private void sleep(WorkflowMember.Builder member, long untilMillis) {
        rows.save(member.setPhase(Phase.READY).setIsSleeping(true).setMillis(untilMillis));
    }

    private void conclude(WorkflowMember.Builder member, Ending.Builder ending, long now) {
        member.setPhase(Phase.ENDED).setMillis(now);
        if (ending.getFault().getCode().equals(Outbox.WRITES_LOST)) {
            member.setIsFinal(true);
        }
        if (member.getNumber() == 0) {
            rows.save(member.setEnding(ending.clearTrace().setCpuMicros(workflow.getCpuMicros())));
            announce(member);
            return;
        }
        WorkflowMember.Builder parent = member(member.getParent()).toBuilder();
        String report = ChildResultsCodec.of(ending.build(), parent.getReportsSize());
        int bytes = Math.min(
                parent.getReportsSize() + ChildResultsCodec.bytesOf(report), WorkflowLimits.MAX_REPORT_BYTES + 1);
        boolean fits = bytes <= WorkflowLimits.MAX_REPORT_BYTES;
        member.setReport(fits ? report : "").clearEnding();
        if (ending.hasFault()) {
            member.getEndingBuilder()
                    .getFaultBuilder()
                    .setCode(ending.getFault().getCode());
        } else {
            member.clearArguments();
        }
        rows.save(member);
        workflow.setChildrenEnded(workflow.getChildrenEnded() + 1);
        parent.setReportsSize(bytes).setChildrenLeft(parent.getChildrenLeft() - 1);
        if (fits || parent.getChildrenLeft() > 0) {
            awaitChildren(parent, now);
        } else {
            String why = "the children of one call print more than " + WorkflowLimits.MAX_REPORT_BYTES + " bytes";
            conclude(endTurn(parent.build()).setIsFinal(true), failure(WorkflowLimits.fault(why)), now);
        }
    }

    /** Settles its event and queues its notice, as if the whole workflow were one invocation. */
    private void announce(WorkflowMember.Builder root) {
        Request request = workflow.getRequest();
        // A workflow that is retried ends again, and each end has a notice of its own. Higher seeds are its first
        // step's requests.
        Entry.Builder whole = Entry.newBuilder()
                .setRequest(request.toBuilder().setSeed(request.getSeed() - root.getTurn()))
                .setAttempts(1)
                .setEnding(root.getEnding());
        if (whole.getEnding().hasFault()) {
            // Earlier steps have written, so only a person may have its event sent again.
            whole.getEndingBuilder().getFaultBuilder().setMayHaveUnlistedWrites(true);
        }
        deliveries.ended(whole.build(), whole.build());
    }

    private void wake(WorkflowMember member, long now) {
        if (member.getPhase() == Phase.WAITING) {
            rows.childrenOf(member).forEach(child -> wake(child, now));
        } else if (member.getPhase() == Phase.READY && member.getIsSleeping()) {
            makeReady(member.toBuilder(), now);
        }
    }

    /** The children that failed its last call go first, as far as they fit into the entry. Any other is reported as before. */
    private void retry(WorkflowMember failed, long now) {
        WorkflowMember.Builder member =
                failed.toBuilder().clearEnding().clearReport().clearFailures();
        rows.childrenOf(failed)
                .filter(child -> mayRetry(workflow, child) && !rows.isEntryFull())
                .forEach(child -> {
                    member.setChildrenLeft(member.getChildrenLeft() + 1)
                            .setReportsSize(member.getReportsSize() - ChildResultsCodec.bytesOf(child.getReport()));
                    workflow.setChildrenEnded(workflow.getChildrenEnded() - 1);
                    retry(child, now);
                });
        awaitChildren(member, now);
    }

    private WorkflowReport forget(WorkflowCommand.Forget forget) {
        WorkflowReport.Builder more = WorkflowReport.newBuilder();
        workflow.setIsExpired(true);
        for (int dropped = 0; dropped < FORGOTTEN_AT_ONCE && !rows.isEntryFull(); dropped++) {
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

    private WorkflowMember member(int number) {
        return rows.member(id, number).orElseThrow();
    }

    private static WorkflowMember.Builder endTurn(WorkflowMember member) {
        return member.toBuilder().setTurn(member.getTurn() + 1);
    }

    private static Ending.Builder failure(Fault fault) {
        return Ending.newBuilder().setFault(fault);
    }
}
