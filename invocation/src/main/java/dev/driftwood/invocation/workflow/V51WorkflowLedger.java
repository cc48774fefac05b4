package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowMember.Phase;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.wire.WorkflowWait;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import java.util.Optional;

/**
 * What the commands that format V51 logged do to a workflow. A replica may have applied them with that release, so none of this may
 * change, its faults included. The {@link WorkflowLedger} takes over the rows that it leaves.
 */
final class V51WorkflowLedger extends WorkflowRules {
    private final TriggerDeliveries deliveries;

    V51WorkflowLedger(Table shard, ApplyContext context, String id) {
        super(shard, context, id);
        deliveries = new TriggerDeliveries(shard, context);
    }

    @Override
    void change(WorkflowCommand command) {
        WorkflowStep target = command.getTarget();
        WorkflowMember root = member(0);
        long now = command.getNowMillis();
        if (command.hasFail()) {
            awaiting(target).ifPresent(member -> conclude(endTurn(member), failure(command.getFail()), now));
        } else if (command.hasCancel() && root.getPhase() != Phase.ENDED && !workflow.getIsCancelled()) {
            workflow.setIsCancelled(true);
            wake(root, now);
        } else if (command.hasRetry() && isStillEnded(target) && mayRetry(workflow, root)) {
            retry(root, now);
        }
    }

    @Override
    void begin(Request request) {
        WorkflowMember.Builder member;
        if (Steps.isStart(request.getStep())) {
            member = start(request);
        } else {
            member = member(request.getStep().getMember()).toBuilder();
        }
        if (member.getCode().getHash().isEmpty()) {
            member.setCode(request.getCode());
        }
        rows.save(member.setPhase(Phase.RUNNING));
    }

    @Override
    void end(Entry unfinished, Ending ending) {
        WorkflowStep step = unfinished.getRequest().getStep();
        long now = timeOfEnd(unfinished, ending);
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
            sleep(member, now + pauseMillis(member));
        } else if (step.getIsCancelled()) {
            conclude(member, failure(CANCELLED).setLog(ending.getLog()), now);
        } else if (ending.hasWait()) {
            suspend(member, ending, now);
        } else {
            conclude(member, ending.toBuilder(), now);
        }
        rows.save(workflow.build());
    }

    private void suspend(WorkflowMember.Builder member, Ending ending, long now) {
        WorkflowWait wait = ending.getWait();
        member.setCheckpoints(member.getCheckpoints() + 1).clearArguments().clearReportsSize();
        Optional<Fault> passed = WorkflowLimits.passedBy(
                workflow,
                member,
                wait,
                Math.max(now, wait.getUntilMillis()) - workflow.getRequest().getTimeMillis());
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
        String report = ending.hasFault()
                ? ChildResultsCodec.ofFailure(ending.getFault(), parent.getReportsSize())
                : ChildResultsCodec.pair("", ending.getResult());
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
            conclude(endTurn(parent.build()).setIsFinal(true), failure(WorkflowLimits.TOO_MUCH_PRINTED), now);
        }
    }

    /** Settles its event and queues its notice, as if the whole workflow were one invocation. */
    private void announce(WorkflowMember.Builder root) {
        Entry.Builder whole = asOneInvocation(root).toBuilder();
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
}
