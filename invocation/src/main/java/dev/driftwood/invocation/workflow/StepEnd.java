package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.WorkflowWait;

/** How a step has ended. Only one that was committed has a result or a wait, whatever else its ending still carries. */
sealed interface StepEnd {
    record Failed(Fault fault) implements StepEnd {}

    record Returned(String result) implements StepEnd {}

    record Suspended(WorkflowWait awaited) implements StepEnd {}

    static StepEnd of(Ending ending) {
        if (ending.hasFault()) {
            return new Failed(ending.getFault());
        }
        return ending.hasWait() ? new Suspended(ending.getWait()) : new Returned(ending.getResult());
    }
}
