package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.InputSummary;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowMember.Phase;
import dev.driftwood.invocation.wire.WorkflowWait;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes the members of one workflow from phase to phase. No command goes through all of them: a cancel or a retry marks a waiting
 * member, and later commands <em>sweep</em> its children a few at a time, and mark those in turn. It waits until that is over.
 *
 * @param announce is given the root when it has ended
 */
record MemberTransitions(WorkflowTableEditor rows, Workflow.Builder workflow, Consumer<WorkflowMember> announce) {
    /** @param logged has the step's log */
    void suspend(WorkflowMember.Builder member, WorkflowWait wait, Ending.Builder logged, long now) {
        member.setCheckpoints(member.getCheckpoints() + 1)
                .clearArguments()
                .clearReportsSize()
                .clearResultsSize();
        long age = rows.clock() - workflow.getStartedAt() + wait.getSleepMillis();
        Optional<Fault> passed = WorkflowLimits.passedBy(workflow, member, wait, age);
        if (passed.isPresent()) {
            conclude(member.setIsFinal(true), logged.setFault(passed.get()), now);
            return;
        }
        member.setFirstChild(workflow.getChildren() + 1)
                .setChildren(wait.getArgumentsCount())
                .setChildrenLeft(wait.getArgumentsCount())
                .setEnding(member.getNumber() == 0 ? logged : Ending.newBuilder());
        for (String arguments : wait.getArgumentsList()) {
            workflow.setChildren(workflow.getChildren() + 1);
            WorkflowMember.Builder child = WorkflowMember.newBuilder()
                    .setWorkflow(member.getWorkflow())
                    .setNumber(workflow.getChildren())
                    .setParent(member.getNumber())
                    .setDepth(member.getDepth() + 1)
                    .setAccount(workflow.getRequest().getAccount())
                    .setArguments(arguments);
            if (!wait.getFunction().isEmpty()) {
                child.getCodeBuilder().setFunction(wait.getFunction());
            }
            makeReady(child, now);
        }
        if (wait.getUntilMillis() > 0 && wait.getArgumentsCount() == 0 && !isStopping()) {
            sleep(member, wait.getUntilMillis(), wait.getSleepMillis());
        } else {
            awaitChildren(member, now);
        }
    }

    /** @param millis is 0 if it is not known */
    void sleep(WorkflowMember.Builder member, long untilMillis, long millis) {
        ready(member, untilMillis).setIsSleeping(true);
        rows.save(millis == 0 ? member : member.setWakesBy(WorkflowClock.surelyAfter(rows.clock(), millis)));
    }

    void putOff(WorkflowMember member, long now) {
        rows.save(ready(member.toBuilder(), now).setIsPutOff(true));
    }

    private void makeReady(WorkflowMember.Builder member, long now) {
        rows.save(ready(member, now));
    }

    private static WorkflowMember.Builder ready(WorkflowMember.Builder member, long millis) {
        return member.setPhase(Phase.READY)
                .setMillis(millis)
                .clearIsSleeping()
                .clearWakesBy()
                .clearIsPutOff();
    }

    private void awaitChildren(WorkflowMember.Builder member, long now) {
        if (member.getChildrenLeft() > 0 || member.hasSwept()) {
            rows.save(member.setPhase(Phase.WAITING));
        } else if (fitsItsReports(member)) {
            makeReady(member, now);
        } else {
            conclude(
                    WorkflowRules.endTurn(member.build()).setIsFinal(true),
                    WorkflowRules.failure(WorkflowLimits.TOO_MUCH_PRINTED),
                    now);
        }
    }

    private static boolean fitsItsReports(WorkflowMember.Builder parent) {
        return Math.max(parent.getResultsSize(), parent.getReportsSize()) <= WorkflowLimits.MAX_REPORT_BYTES;
    }

    void conclude(WorkflowMember.Builder member, Ending.Builder ending, long now) {
        member.setPhase(Phase.ENDED).setMillis(now);
        if (member.getNumber() > 0) {
            report(member, ending, now);
            return;
        } else if (ending.hasFault() && workflow.getIsObjectDeleted() && !isStopping()) {
            ending.getFaultBuilder().setCode(CommitLedger.OBJECT_DELETED).setOfFunction(false);
        }
        rows.save(member.setEndedAt(rows.clock()).setEnding(ending.setCpuMicros(workflow.getCpuMicros())));
        announce.accept(member.build());
    }

    private void report(WorkflowMember.Builder child, Ending.Builder ending, long now) {
        WorkflowMember.Builder parent = member(child, child.getParent()).toBuilder();
        handBack(parent, WorkflowInputs.merge(child.getInputs(), child.getInputsOfChildren()));
        child.clearEnding();
        if (ending.hasFault()) {
            child.setReport(ChildResultsCodec.ofFailure(ending.getFault(), parent.getReportsSize()));
            child.getEndingBuilder().getFaultBuilder().setCode(ending.getFault().getCode());
            parent.setReportsSize(
                    parent.getReportsSize() + child.getReportBytes().size());
            workflow.setChildrenFailed(workflow.getChildrenFailed() + 1);
        } else {
            parent.setResultsSize(
                    parent.getResultsSize() + ending.getResultBytes().size());
            child.setReport(fitsItsReports(parent) ? ChildResultsCodec.ofResult(ending.getResult()) : "");

            child.clearArguments().clearCode().clearInputs();
        }
        rows.save(child);
        workflow.setChildrenEnded(workflow.getChildrenEnded() + 1);
        awaitChildren(parent.setChildrenLeft(parent.getChildrenLeft() - 1), now);
    }

    /** A failure tells its parent something too. The child itself would be retried from its checkpoint. */
    void noteInputsOfFailure(WorkflowMember.Builder child, InputSummary inputs) {
        rows.save(handBack(member(child, child.getParent()).toBuilder(), inputs));
    }

    private static WorkflowMember.Builder handBack(WorkflowMember.Builder parent, InputSummary inputs) {
        return parent.setInputsOfChildren(WorkflowInputs.merge(parent.getInputsOfChildren(), inputs));
    }

    /** Ends its sleep, or those of its descendants. */
    void wake(WorkflowMember member, long now) {
        if (member.getPhase() == Phase.WAITING) {
            rows.save(member.toBuilder().setSwept(0).setMillis(now));
        } else if (member.getPhase() == Phase.READY && (member.getIsSleeping() || member.getIsPutOff())) {
            makeReady(member.toBuilder(), now);
        }
    }

    /** The children that failed its last call go first. */
    void retry(WorkflowMember failed, long now) {
        WorkflowMember.Builder member =
                failed.toBuilder().clearEnding().clearReport().clearFailures();
        awaitChildren(failed.getChildren() > 0 ? member.setSwept(0).setMillis(now) : member, now);
    }

    /** It does nothing to a member that is not marked. */
    void sweep(WorkflowMember marked, long now) {
        if (!marked.hasSwept()) {
            return;
        }
        WorkflowMember.Builder parent = marked.toBuilder();
        int end = Math.min(marked.getChildren(), marked.getSwept() + WorkflowRules.MEMBERS_AT_ONCE);
        while (parent.getSwept() < end && (parent.getSwept() == marked.getSwept() || !rows.isEntryFull())) {
            WorkflowMember child = member(parent, parent.getFirstChild() + parent.getSwept());
            if (isStopping()) {
                wake(child, now);
            } else if (WorkflowRules.mayRetry(workflow, child)) {
                parent.setChildrenLeft(parent.getChildrenLeft() + 1)
                        .setReportsSize(
                                parent.getReportsSize() - child.getReportBytes().size());
                workflow.setChildrenEnded(workflow.getChildrenEnded() - 1)
                        .setChildrenFailed(Math.max(0, workflow.getChildrenFailed() - 1));
                retry(child, now);
            }
            parent.setSwept(parent.getSwept() + 1);
        }
        awaitChildren(parent.getSwept() == parent.getChildren() ? parent.clearSwept() : parent, now);
    }

    private boolean isStopping() {
        return workflow.getIsCancelled() || workflow.getHasLostWrites();
    }

    private WorkflowMember member(WorkflowMember.Builder relative, int number) {
        return rows.member(relative.getWorkflow(), number).orElseThrow();
    }
}
