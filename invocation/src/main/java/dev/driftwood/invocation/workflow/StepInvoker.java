package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.CallForwarder;
import dev.driftwood.invocation.InvocationReply;
import dev.driftwood.invocation.InvocationRequest;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.outbox.Outbox;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/**
 * Sends a step like a client's call, within the rights that the workflow's key still has.
 *
 * @param grantsOfKey gives nothing for a key that has been revoked
 */
record StepInvoker(CallForwarder calls, Function<String, Optional<Grants>> grantsOfKey) implements StepSender {
    /** Waiting lets the function start before it is accepted, which saves a commit. Its home sees a longer run to its end. */
    private static final Duration WAIT = Duration.ofSeconds(2);

    @Override
    public Result send(Request step) {
        Code code = step.getCode();
        Optional<Grants> grants = (step.getAccount().isEmpty()
                        ? Optional.of(Grants.ALL)
                        : grantsOfKey.apply(step.getAccount()))
                .map(Grants.of(code)::within);
        boolean hasVersion = !code.getHash().isEmpty();
        if (grants.isEmpty()) {
            return impossible("key_revoked", "the key that started the workflow has been revoked");
        } else if (!hasVersion && !grants.get().mayInvoke(code.getFunction())) {
            return impossible("access_denied", "the workflow's key may not invoke " + code.getFunction());
        }
        var request = new InvocationRequest(
                step.getId(),
                code.getFunction(),
                step.getArguments(),
                grants.get(),
                Optional.empty(),
                "",
                step.getAccount(),
                new InvocationRequest.Handling(step.getIsBackground(), false, "", false),
                Optional.of(
                        hasVersion ? step.getStep().toBuilder().setCode(code).build() : step.getStep()));
        return switch (calls.invoke(request, WAIT)) {
            case InvocationReply.Accepted _ -> new Accepted();
            case InvocationReply.Unknown _ -> new Deferred(false);
            case InvocationReply.Refused(var reason, var message) ->
                switch (reason) {
                    case UNKNOWN_FUNCTION -> impossible("no_such_function", message);
                    // Home denies a step that is still due for no other reason, unless a client has taken its id.
                    case CONFLICT ->
                        impossible(Outbox.WRITES_LOST, "its home has been revived, and may have lost steps that wrote");
                    case OVERLOADED -> new Deferred(true);
                    case UNAVAILABLE -> new Deferred(false);
                };
        };
    }

    private static Result impossible(String code, String message) {
        return new Impossible(
                Fault.newBuilder().setCode(code).setMessage(message).build());
    }
}
