package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.ObjectName;
import java.util.HexFormat;

/** The names that follow from a step. All of them have the home of the workflow's id. */
public final class Steps {
    private Steps() {}

    public static WorkflowStep startOf(String workflow) {
        return WorkflowStep.newBuilder().setWorkflow(workflow).build();
    }

    public static boolean isStart(WorkflowStep step) {
        return step.getMember() == 0 && step.getTurn() == 0;
    }

    /** The id of its invocation. */
    public static String idOf(WorkflowStep step) {
        return InvocationIds.ofStep(
                step.getWorkflow(), isStart(step) ? InvocationIds.START : memberOf(step) + "." + step.getTurn());
    }

    /** Within its workflow's id, this names what a step is to do. A step that repeats a failed one has the same, unless a cancel came between. */
    public static String workOf(Request step) {
        return memberOf(of(step)) + "." + step.getStep().getCheckpoints()
                + (step.getStep().getIsCancelled() ? ".cancelled" : "");
    }

    /** The step that the request is, with its instance. */
    static WorkflowStep of(Request request) {
        WorkflowStep step = request.getStep();
        return isStart(step) ? step.toBuilder().setInstance(request.getSeed()).build() : step;
    }

    /** The object that holds the member's continuation. */
    static ObjectName stateOf(WorkflowStep step) {
        return ObjectName.systemAt("workflows/" + memberOf(step), homeOf(step));
    }

    static KeyHash homeOf(WorkflowStep step) {
        return InvocationIds.homeOf(step.getWorkflow());
    }

    /** The member's next step. */
    static WorkflowStep next(Workflow workflow, WorkflowMember member) {
        return startOf(member.getWorkflow()).toBuilder()
                .setInstance(workflow.getRequest().getSeed())
                .setMember(member.getNumber())
                .setTurn(member.getTurn())
                .setCheckpoints(member.getCheckpoints())
                .setIsCancelled(workflow.getIsCancelled())
                .build();
    }

    /** The same as a request, with all that the {@link StepSender} needs. */
    static Request requestOf(WorkflowTable rows, Workflow workflow, WorkflowMember member) {
        Request start = workflow.getRequest();
        WorkflowStep.Builder step = next(workflow, member).toBuilder();
        step.setInputs(WorkflowInputs.ofNextStep(rows, member)).setStartedRank(InvocationNumber.rankMillisOf(start));
        step.setResumesV51State(member.getHasState() && member.getStateBytes() == 0);
        if (start.hasOrigin()) {
            // The writes for a deletion's event need no object.
            step.setOrigin(start.getOrigin().toBuilder()
                    .setIsDelete(start.getOrigin().getIsDelete() || workflow.getHasDeletedItsObject()));
        }
        return Request.newBuilder()
                .setId(idOf(step.build()))
                .setCode(rows.codeOf(member))
                .setArguments(
                        member.getCheckpoints() == 0
                                ? member.getArguments()
                                : ChildResultsCodec.join(rows.childrenOf(member)))
                .setAccount(start.getAccount())
                .setIsBackground(start.getIsBackground())
                .setStep(step)
                .build();
    }

    private static String memberOf(WorkflowStep step) {
        return HexFormat.of().toHexDigits(step.getInstance()) + "." + step.getMember();
    }
}
