package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;

/** How the {@link WorkflowDispatcher} has a step turned into an invocation. */
public interface StepSender {
    sealed interface Result {}

    record Accepted() implements Result {}

    /** It may be sent again soon, if it is still due. */
    record Deferred(boolean isForOverload) implements Result {}

    /** If it is still due, its member fails. */
    record Impossible(Fault fault) implements Result {}

    /**
     * Blocks until the invocation has ended, or for a few seconds.
     *
     * @param step has its id, code, arguments, account, lane and step
     */
    Result send(Request step);
}
