package dev.driftwood.invocation.workflow;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.WorkflowMemberOrBuilder;
import dev.driftwood.invocation.wire.WorkflowOrBuilder;
import dev.driftwood.invocation.wire.WorkflowWait;
import java.time.Duration;
import java.util.Optional;

/** What one workflow may use, beside the limits of each step and those of an {@link Effect.Checkpoint}. */
public final class WorkflowLimits {
    static final int MAX_STEPS_OF_A_MEMBER = 100_000;
    static final int MAX_CHILDREN = 10_000;
    static final int MAX_DEPTH = 8;
    public static final Duration MAX_AGE = Duration.ofDays(30);
    static final int MAX_STATE_BYTES = 32 << 20;

    /** Of the results of one call's children, and again of their failures. All are the arguments of their parent's next step. */
    static final int MAX_REPORT_BYTES = 256 << 10;

    static final Fault TOO_MUCH_PRINTED =
            fault("the children of one call print more than " + MAX_REPORT_BYTES + " bytes");

    /** A function that kills its nodes looks like a failure of the platform, and must not do so for ever. */
    static final int MAX_RETRIES_OF_A_STEP = 6;

    private WorkflowLimits() {}

    /** For a member whose checkpoint has been counted, in a workflow that will be so old after the wait. */
    static Optional<Fault> passedBy(
            WorkflowOrBuilder workflow, WorkflowMemberOrBuilder member, WorkflowWait wait, long ageMillis) {
        if (member.getSteps() >= MAX_STEPS_OF_A_MEMBER) {
            return Optional.of(fault("it takes more than " + MAX_STEPS_OF_A_MEMBER + " steps"));
        } else if (workflow.getChildren() + wait.getArgumentsCount() > MAX_CHILDREN) {
            return Optional.of(fault("its workflow has more than " + MAX_CHILDREN + " children in all"));
        } else if (wait.getArgumentsCount() > 0 && member.getDepth() == MAX_DEPTH) {
            return Optional.of(fault("its calls nest more than " + MAX_DEPTH + " deep"));
        } else if (ageMillis > MAX_AGE.toMillis()) {
            return Optional.of(fault("it would last for more than " + MAX_AGE.toDays() + " days"));
        }
        return Optional.empty();
    }

    static Fault fault(String message) {
        return Fault.newBuilder()
                .setCode(Outcome.Failed.WORKFLOW_LIMIT)
                .setMessage(message)
                .setOfFunction(true)
                .build();
    }
}
