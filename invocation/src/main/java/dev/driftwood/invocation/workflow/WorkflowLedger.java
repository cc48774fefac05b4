package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.StepFindings;
import dev.driftwood.invocation.wire.StepInputs;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowMember.Phase;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Event;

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
 *   <li><b>A revived home</b> may have forgotten steps that wrote, so it accepts no step of an earlier workflow. Their receipts bear the
 *       name of the workflow's start, or of its event, so one that it has forgotten altogether is not started again, and is shown as failed.
 *   <li><b>A step that has lost writes fails the whole workflow,</b> even after its end, since later steps rely on them.
 * </ol>
 *
 * The {@link WorkflowDispatcher} only proposes, so it may crash, lag or have a rival. Clocks decide only when.
 */
final class WorkflowLedger extends WorkflowRules {
    static final Fault WRITES_LOST = Fault.newBuilder()
            .setCode(Outbox.WRITES_LOST)
            .setMessage("a revival has lost the outcome or some writes of one of its steps")
            .build();

    private final WorkflowEvent event;
    private final MemberTransitions members;

    WorkflowLedger(Table shard, ApplyContext context, String id) {
        super(shard, context, id);
        event = new WorkflowEvent(shard, context, rows, workflow);
        members = new MemberTransitions(rows, workflow, root -> event.settle(asOneInvocation(root), root));
    }

    @Override
    void begin(Request request) {
        WorkflowMember.Builder member;
        if (Steps.isStart(request.getStep())) {
            workflow.setStartedAt(rows.clock());
            member = start(request).setCode(request.getCode()).setAccount(request.getAccount());
        } else {
            member = member(request.getStep().getMember()).toBuilder();
            if (member.hasCode() && member.getCode().getHash().isEmpty()) {
                member.setCode(request.getCode());
            }
        }
        rows.save(member.setPhase(Phase.RUNNING));
    }

    @Override
    void end(Entry unfinished, Ending ending) {
        WorkflowStep step = unfinished.getRequest().getStep();
        long now = timeOfEnd(unfinished, ending);
        workflow.setCpuMicros(workflow.getCpuMicros() + ending.getCpuMicros());
        event.putToRest();
        noteFault(ending.getFault(), now);
        if (step.getMember() == 0 && ending.getFault().getOfFunction() && event.hasLostItsObject()) {
            workflow.setIsObjectDeleted(true);
        }
        WorkflowMember.Builder member = endTurn(member(step.getMember()));
        StepEnd end = StepEnd.of(ending);
        count(member, end, unfinished);
        noteInputs(member, end, unfinished.getRequest(), ending.getStepInputs());
        if (!(end instanceof StepEnd.Failed)) {
            workflow.setHasDeletedItsObject(workflow.getHasDeletedItsObject() || ending.getStepDeletedItsObject());
        }
        Ending.Builder outcome = Ending.newBuilder().setLog(ending.getLog());
        if (isRepeated(member, end) && !workflow.getHasLostWrites()) {
            members.sleep(member, now + pauseMillis(member), pauseMillis(member));
        } else {
            goOn(member, overruled(end, step), outcome, now);
        }
        rows.save(workflow.build());
    }

    /** Nobody hears what the root has found when it ends, nor what a step has that the platform fails. */
    private void noteInputs(WorkflowMember.Builder member, StepEnd end, Request step, StepInputs inputs) {
        if (end instanceof StepEnd.Failed(var fault)) {
            if (member.getNumber() == 0 || !fault.getOfFunction()) {
                return;
            }
            members.noteInputsOfFailure(member, inputs.getSummary());
        } else {
            member.clearInputsOfChildren().setInputs(inputs.getSummary());
        }
        if (!inputs.getFindings().isEmpty() && (member.getNumber() > 0 || end instanceof StepEnd.Suspended)) {
            rows.saveFindings(
                    member.build(),
                    inputs.getQuestions(),
                    StepFindings.newBuilder()
                            .setFindings(inputs.getFindings())
                            .setBegan(InvocationNumber.rankMillisOf(step))
                            .setEnded(inputs.getEnded())
                            .setHasFailed(end instanceof StepEnd.Failed)
                            .setAccount(member.getAccount())
                            .build());
        }
    }

    /** A member of a workflow that is stopping fails, whatever its step came to. */
    private StepEnd overruled(StepEnd end, WorkflowStep step) {
        if (end instanceof StepEnd.Failed(var fault) && fault.getCode().equals(Outbox.WRITES_LOST)) {
            return end;
        } else if (workflow.getHasLostWrites()) {
            return new StepEnd.Failed(WRITES_LOST);
        }
        return step.getIsCancelled() ? new StepEnd.Failed(CANCELLED) : end;
    }

    private void goOn(WorkflowMember.Builder member, StepEnd end, Ending.Builder outcome, long now) {
        switch (end) {
            case StepEnd.Failed(var fault) -> members.conclude(member, outcome.setFault(fault), now);
            case StepEnd.Returned(var result) -> members.conclude(member, outcome.setResult(result), now);
            case StepEnd.Suspended(var wait) -> members.suspend(member, wait, outcome, now);
        }
    }

    private static void count(WorkflowMember.Builder member, StepEnd end, Entry unfinished) {
        switch (end) {
            // Waiting for a shard that is down says nothing about the function, so it uses up no retry.
            case StepEnd.Failed(var fault) ->
                member.setFailures(
                        member.getFailures() + (isWorthRepeating(fault) && !unfinished.hasBlocked() ? 1 : 0));
            case StepEnd.Returned _ -> countCommitted(member).clearHasState().clearStateBytes();
            case StepEnd.Suspended(var wait) ->
                countCommitted(member).setHasState(true).setStateBytes(wait.getStateBytes());
        }
    }

    private static WorkflowMember.Builder countCommitted(WorkflowMember.Builder member) {
        return member.setSteps(member.getSteps() + 1).clearFailures();
    }

    private static boolean isRepeated(WorkflowMember.Builder member, StepEnd end) {
        return end instanceof StepEnd.Failed(var fault)
                && isWorthRepeating(fault)
                && member.getFailures() <= WorkflowLimits.MAX_RETRIES_OF_A_STEP;
    }

    /** What the platform says of one member can concern them all. A function's own fault cannot, whichever code it gives it. */
    private void noteFault(Fault fault, long now) {
        if (fault.getOfFunction()) {
            return;
        } else if (fault.getCode().equals(CommitLedger.OBJECT_DELETED)) {
            workflow.setIsObjectDeleted(true);
        } else if (fault.getCode().equals(Outbox.WRITES_LOST) && !workflow.getHasLostWrites()) {
            workflow.setHasLostWrites(true);
            members.wake(member(0), now);
        }
    }

    /** For a step that had ended as a success. */
    void noteLostWrites(Request step) {
        if (isInstance(Steps.of(step))) {
            failForLostWrites(step.getTimeMillis());
        }
    }

    /** For a step that has written, and that its home has lost. A success stands, since no step follows one. */
    void noteLostStep(Request fromReceipt) {
        if (!workflow.hasRequest()) {
            workflow.setHasLostWrites(true).setIsFromReceipts(true).setStartedAt(rows.clock());
            WorkflowMember.Builder root =
                    start(fromReceipt.toBuilder().setArguments("null").build());
            members.conclude(root.setIsFinal(true), failure(WRITES_LOST), fromReceipt.getTimeMillis());
        } else if (member(0).getPhase() != Phase.ENDED || member(0).getEnding().hasFault()) {
            failForLostWrites(fromReceipt.getTimeMillis());
        }
    }

    private void failForLostWrites(long now) {
        if (workflow.getHasLostWrites() || workflow.getIsExpired()) {
            return;
        }
        noteFault(WRITES_LOST, now);
        WorkflowMember root = member(0);
        if (root.getPhase() == Phase.ENDED) {
            WorkflowMember.Builder amended = root.toBuilder().setIsFinal(true);
            amended.getEndingBuilder().clearResult().setFault(WRITES_LOST);
            rows.save(amended);
            event.amend(asOneInvocation(root), asOneInvocation(amended));
        }
        rows.save(workflow.build());
    }

    @Override
    void change(WorkflowCommand command) {
        WorkflowStep target = command.getTarget();
        long now = command.getNowMillis();
        switch (command.getKindCase()) {
            case FAIL -> {
                if (awaiting(target).isPresent()) {
                    noteFault(command.getFail(), now);
                    members.conclude(endTurn(member(target.getMember())), failure(command.getFail()), now);
                }
            }
            case PUT_OFF -> awaiting(target).ifPresent(member -> members.putOff(member, now));
            case SWEEP -> rows.member(id, target.getMember()).ifPresent(member -> members.sweep(member, now));
            case CANCEL -> {
                boolean isOfThisRun = !command.hasRetries() || command.getRetries() == workflow.getRetries();
                if (isOfThisRun && member(0).getPhase() != Phase.ENDED && !workflow.getIsCancelled()) {
                    workflow.setIsCancelled(true);
                    members.wake(member(0), now);
                    members.sweep(member(0), now);
                }
            }
            case RETRY -> {
                if (isStillEnded(target) && mayRetry(workflow, member(0)) && event.reclaim()) {
                    resume(now);
                }
            }
            case FORGET, DROP_STRAYS, ADVANCE, KIND_NOT_SET ->
                throw new IllegalStateException("not for one workflow: " + command);
        }
    }

    private void resume(long now) {
        workflow.setRetries(workflow.getRetries() + 1).clearIsObjectDeleted();
        members.retry(member(0), now);
        members.sweep(member(0), now);
    }

    /**
     * For the workflow that failed an event, which a person has had sent again and which has just begun as {@code delivery}.
     * Returns whether the event needs no other invocation.
     */
    boolean takesBack(Event begun, Request delivery) {
        if (!event.is(delivery.getOrigin()) || workflow.getIsExpired()) {
            return event.failAgainIfItWrote(begun, delivery);
        }
        WorkflowMember root = member(0);
        boolean isMended = !root.getCode().getHash().equals(delivery.getCode().getHash());
        boolean startsAnew = root.getPhase() == Phase.ENDED
                && root.getEnding().hasFault()
                && ((root.getSteps() == 0 && !workflow.getHasLostWrites())
                        || (begun.getMayRepeatWrites() && (isMended || !mayRetry(workflow, root))));
        if (startsAnew) {
            rows.save(root.toBuilder().setIsFinal(true));
            return false;
        }
        event.adopt(delivery.getOrigin());
        if (mayRetry(workflow, root)) {
            resume(delivery.getTimeMillis());
        } else if (root.getPhase() == Phase.ENDED) {
            event.end(asOneInvocation(root), root);
        }
        rows.save(workflow.build());
        return true;
    }

    /** One that a retry of its listed event would resume is kept for that. */
    @Override
    boolean mayForget() {
        WorkflowMember root = member(0);
        boolean isAwaited = root.getSteps() > 0 && mayRetry(workflow, root) && event.isListed();
        if (isAwaited) {
            rows.save(root.toBuilder().setEndedAt(rows.clock()));
        }
        return !isAwaited;
    }
}
