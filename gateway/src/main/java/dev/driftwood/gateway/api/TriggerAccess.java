package dev.driftwood.gateway.api;

import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.trigger.Trigger;
import dev.driftwood.invocation.trigger.Trigger.Kind;
import dev.driftwood.invocation.trigger.TriggerCatalog;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Which triggers, or which jobs, a caller may see. A key has power only over those that it made. One that may monitor also sees the
 * others and their counts, but not their failures, which name objects.
 */
record TriggerAccess(TriggerCatalog catalog, Kind kind) {
    static Predicate<Trigger> controlledBy(Caller caller) {
        return trigger -> caller.isOwner() || trigger.accessKey().equals(Optional.of(caller.accessKey()));
    }

    List<Trigger> visibleTo(Caller caller) {
        return catalog.list().stream()
                .filter(trigger -> trigger.kind() == kind)
                .filter(controlledBy(caller).or(_ -> caller.permissions().monitor()))
                .toList();
    }

    /** The one that the call's path names. */
    Trigger visible(Endpoint.Call call) throws RequestFailure {
        return visibleTo(call.caller()).stream()
                .filter(trigger -> trigger.name().equals(call.variable()))
                .findAny()
                .orElseThrow(() -> notFound(call));
    }

    Trigger controlled(Endpoint.Call call) throws RequestFailure {
        return Optional.of(visible(call)).filter(controlledBy(call.caller())).orElseThrow(() -> notFound(call));
    }

    RequestFailure notFound(Endpoint.Call call) {
        return (kind == Kind.JOB ? ErrorCode.NO_SUCH_JOB : ErrorCode.NO_SUCH_TRIGGER)
                .because("No " + kind.noun() + " is named '" + call.variable()
                        + "', or it was made with other credentials.");
    }

    String path() {
        return "/v1/" + kind.noun() + "s";
    }
}
