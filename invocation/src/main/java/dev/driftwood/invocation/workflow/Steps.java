package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.home.InvocationIds;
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

    private static String memberOf(WorkflowStep step) {
        return HexFormat.of().toHexDigits(step.getInstance()) + "." + step.getMember();
    }
}
