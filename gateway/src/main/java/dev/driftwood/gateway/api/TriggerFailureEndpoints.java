package dev.driftwood.gateway.api;

import dev.driftwood.gateway.api.TriggerReplies.Failure;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.invocation.trigger.Trigger;
import dev.driftwood.invocation.trigger.TriggerBacklogs;
import dev.driftwood.invocation.trigger.TriggerBacklogs.Partial;
import dev.driftwood.store.outbox.FailurePage;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.FailurePosition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Lists, retries and discards the failures of a trigger or a job. */
record TriggerFailureEndpoints(TriggerAccess access, TriggerBacklogs backlogs, ShardSurveyLimiter surveys) {
    Stream<Endpoint> endpoints() {
        String path = access.path() + "/{name}/failures";
        String failures = access.kind().noun() + "_failures";
        AcceptedInputs object = AcceptedInputs.NONE.withParameters("object");
        return Stream.of(
                Endpoint.of("list_" + failures, "GET", path, surveys.inTurn(this::list))
                        .accepting(AcceptedInputs.NONE.withParameters("limit", "from", "wait")),
                Endpoint.of("retry_" + failures, "POST", path + "/retry", surveys.inTurn(this::retry))
                        .accepting(AcceptedInputs.NONE.withParameters("object", "writes_lost")),
                Endpoint.of(
                                "discard_" + failures,
                                "DELETE",
                                path,
                                surveys.inTurn(call -> changeFailures(call, "discarded", backlogs::discard)))
                        .accepting(object));
    }

    private Response list(Endpoint.Call call) throws RequestFailure {
        int limit = Pages.limit(call);
        Optional<FailurePosition> from = Pages.from(call, FailurePosition.parser());
        Partial<FailurePage<Event>> page =
                backlogs.waiting(ShardSurveyLimiter.patienceOf(call)).failures(access.controlled(call), limit, from);
        List<Failure> failures = page.value().events().stream()
                .map(event -> Failure.of(event, call.caller().invocationPrefix()))
                .toList();
        return Json.response(
                200,
                new TriggerReplies.Failures(failures, Pages.next(page.value().next()), page.unreachableShards()));
    }

    private Response retry(Endpoint.Call call) throws RequestFailure {
        boolean includesWritesLost = call.flag("writes_lost");
        return changeFailures(
                call, "retried", (trigger, object) -> backlogs.retry(trigger, object, includesWritesLost));
    }

    private Response changeFailures(
            Endpoint.Call call, String verb, BiFunction<Trigger, Optional<String>, Partial<Integer>> change)
            throws RequestFailure {
        Optional<String> object = call.request().target().parameter("object");
        if (object.filter(String::isEmpty).isPresent()) {
            throw ErrorCode.INVALID_ARGUMENT.because("'object' is BUCKET/KEY. Leave it out to mean every object.");
        }
        Partial<Integer> changed = change.apply(access.controlled(call), object);
        return Json.response(200, Map.of(verb, changed.value(), "unreachable_shards", changed.unreachableShards()));
    }
}
