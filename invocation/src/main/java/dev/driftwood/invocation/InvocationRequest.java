package dev.driftwood.invocation;

import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.workflow.Steps;
import java.util.Optional;

/**
 * What a client asks for. Two requests with the same id are the same invocation if the rest is equal too.
 *
 * @param id the client's idempotency key, or a random one
 * @param arguments well-formed JSON
 * @param callersGrants the function reaches nothing outside these, so invoking it gains its caller no rights
 * @param rendition present if it computes one. That names the version of the function, which may no longer be the newest
 * @param traceparent the caller's W3C trace context, or empty. It plays no part in recognising a resend
 * @param account the key whose share of the disks its record takes, or empty if it has no limit but the disks'
 * @param handling that of the send that is accepted counts. It plays no part in recognising a resend
 * @param step present if it is one of a workflow
 */
public record InvocationRequest(
        String id,
        String function,
        String arguments,
        Grants callersGrants,
        Optional<RenditionOrder> rendition,
        String traceparent,
        String account,
        Handling handling,
        Optional<WorkflowStep> step) {

    public static final int MAX_ID_LENGTH = 256;
    public static final int MAX_ARGUMENTS_BYTES = 64 * 1024;

    /**
     * @param isBackground whether it gives way to the calls that somebody waits for
     * @param isAsync whether its client asks for its end later
     * @param notifyUrl where its record is posted once it has ended, or empty
     * @param hasFreshId whether this node or its client has just made the id, so that no earlier send can have had it
     */
    public record Handling(boolean isBackground, boolean isAsync, String notifyUrl, boolean hasFreshId) {
        public static final Handling USUAL = new Handling(false, false, "", false);
    }

    public InvocationRequest(
            String id,
            String function,
            String arguments,
            Grants callersGrants,
            Optional<RenditionOrder> rendition,
            String traceparent,
            String account) {
        this(id, function, arguments, callersGrants, rendition, traceparent, account, Handling.USUAL);
    }

    public InvocationRequest(
            String id,
            String function,
            String arguments,
            Grants callersGrants,
            Optional<RenditionOrder> rendition,
            String traceparent,
            String account,
            Handling handling) {
        this(id, function, arguments, callersGrants, rendition, traceparent, account, handling, Optional.empty());
    }

    public InvocationRequest(String id, String function, String arguments, Grants callersGrants) {
        this(id, function, arguments, callersGrants, Optional.empty(), "", "");
    }

    /** The first step of the workflow that has this id, and is otherwise like this call. */
    public InvocationRequest asWorkflow() {
        WorkflowStep start = Steps.startOf(id);
        return new InvocationRequest(
                Steps.idOf(start),
                function,
                arguments,
                callersGrants,
                rendition,
                traceparent,
                account,
                handling,
                Optional.of(start));
    }

    /** The same call, once another send of it may have been accepted. */
    InvocationRequest asResend() {
        var again = new Handling(handling.isBackground(), handling.isAsync(), handling.notifyUrl(), false);
        return new InvocationRequest(
                id, function, arguments, callersGrants, rendition, traceparent, account, again, step);
    }

    /** The version that it must run, which may no longer be the newest. */
    Optional<Code> code() {
        return rendition
                .map(RenditionOrder::getCode)
                .or(() -> step.filter(WorkflowStep::hasCode).map(WorkflowStep::getCode));
    }

    /** Each rendition is computed under a fresh id. */
    boolean mayBeAResend() {
        return !handling.hasFreshId() && rendition.isEmpty();
    }

    /**
     * Whether a call that has been admitted waits for it, so that refusing it would only waste that call's work. Deeper renditions
     * are new work, or one call could multiply itself without limit.
     */
    boolean isPartOfAdmittedCall() {
        return rendition
                .filter(order -> order.getIsOpenedByCall() || order.getCapture().getDepth() == 1)
                .isPresent();
    }
}
