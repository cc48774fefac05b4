package dev.driftwood.gateway.api;

import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.driftwood.gateway.api.Json.Problem;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.workflow.WorkflowRun;
import dev.driftwood.invocation.workflow.Workflows;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A workflow's record. */
record WorkflowBody(
        String id,
        String function,
        long functionVersion,
        String state,
        String run,
        int steps,
        int children,
        int childrenEnded,
        int childrenFailed,
        boolean cancelling,
        @Nullable String wakes,
        @Nullable String result,
        @Nullable Problem error,
        String log,
        long cpuMicros,
        @JsonRawValue String arguments,
        String started,
        @Nullable String ended,
        @Nullable String accessKey) {

    static WorkflowBody of(Endpoint.Call call, WorkflowReport report) {
        Workflow workflow = report.getWorkflow();
        WorkflowMember root = report.getRoot();
        Ending ending = root.getEnding();
        Workflows.State state = Workflows.stateOf(report);
        var start = workflow.getRequest();
        String time = Instant.ofEpochMilli(root.getMillis()).toString();
        return new WorkflowBody(
                FailureEndpoints.idFor(call, start.getId()),
                start.getCode().getFunction(),
                start.getCode().getVersion(),
                nameOf(state),
                WorkflowRun.of(report).toString(),
                root.getSteps(),
                workflow.getChildren(),
                workflow.getChildrenEnded(),
                workflow.getChildrenFailed(),
                workflow.getIsCancelled() && state == Workflows.State.RUNNING,
                root.getPhase() == WorkflowMember.Phase.READY && root.getIsSleeping() ? time : null,
                state == Workflows.State.SUCCEEDED ? ending.getResult() : null,
                ending.hasFault()
                        ? new Problem(
                                ending.getFault().getCode(), ending.getFault().getMessage())
                        : null,
                ending.getLog(),
                workflow.getCpuMicros(),
                start.getArguments(),
                Instant.ofEpochMilli(start.getTimeMillis()).toString(),
                state == Workflows.State.RUNNING ? null : time,
                start.getAccount().isEmpty() ? null : start.getAccount());
    }

    static String nameOf(Workflows.State state) {
        return state.name().toLowerCase(Locale.ROOT);
    }
}
