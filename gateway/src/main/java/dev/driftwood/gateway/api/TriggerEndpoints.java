package dev.driftwood.gateway.api;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.api.TriggerReplies.Counts;
import dev.driftwood.gateway.api.TriggerReplies.Description;
import dev.driftwood.gateway.api.TriggerReplies.Failure;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.trigger.Trigger;
import dev.driftwood.invocation.trigger.TriggerBacklogs.Partial;
import dev.driftwood.invocation.trigger.TriggerCatalog;
import dev.driftwood.invocation.trigger.TriggerCatalog.PutResult;
import dev.driftwood.invocation.trigger.TriggerService;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.outbox.FailurePage;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.wire.Backlog;
import dev.driftwood.store.wire.FailurePosition;
import java.io.IOException;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes, shows and deletes triggers, and lists and retries their failures. A key has power only over the triggers that it
 * made. One that may monitor also sees the others and their counts, but not their failures, which name objects.
 */
public final class TriggerEndpoints {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
    private static final int DEFAULT_FAILURES_LISTED = 100;
    private static final int MAX_FAILURES_LISTED = 1000;
    private static final int SURVEYS_AT_ONCE = 8;

    private final TriggerService triggers;
    private final Functions functions;
    private final ObjectStore store;
    private final InstantSource clock;

    /** Apart from other requests' memory, because a survey waits for seconds while any shard is down. */
    private final Budget surveys = new Budget("trigger surveys", SURVEYS_AT_ONCE * Outboxes.SURVEY_BYTES);

    public TriggerEndpoints(TriggerService triggers, Functions functions, ObjectStore store, InstantSource clock) {
        this.triggers = triggers;
        this.functions = functions;
        this.store = store;
        this.clock = clock;
    }

    public List<Endpoint> endpoints() {
        String one = "/v1/triggers/{name}";
        AcceptedInputs object = AcceptedInputs.NONE.withParameters("object");
        // A variable may hold slashes, so the longer paths come first.
        return Stream.of(
                        Endpoint.of("list_trigger_failures", "GET", one + "/failures", surveying(this::failures))
                                .accepting(AcceptedInputs.NONE.withParameters("limit", "from")),
                        Endpoint.of(
                                        "retry_trigger_failures",
                                        "POST",
                                        one + "/failures/retry",
                                        surveying(call -> changeFailures(call, "retried", triggers.backlogs()::retry)))
                                .accepting(object),
                        Endpoint.of(
                                        "discard_trigger_failures",
                                        "DELETE",
                                        one + "/failures",
                                        surveying(call ->
                                                changeFailures(call, "discarded", triggers.backlogs()::discard)))
                                .accepting(object),
                        Endpoint.of("put_trigger", "PUT", one, this::put).accepting(AcceptedInputs.NONE.withBody()),
                        Endpoint.of("find_trigger", "GET", one, surveying(this::find)),
                        Endpoint.of("delete_trigger", "DELETE", one, this::delete),
                        Endpoint.of("list_triggers", "GET", "/v1/triggers", surveying(this::list)))
                .map(endpoint -> endpoint.openTo(Audience.ANY_KEY))
                .toList();
    }

    /** For a request that asks every shard, of which a node can afford only a few at once. */
    private Endpoint.Action surveying(Endpoint.Action action) {
        return call -> {
            call.admission().awaitTurn(AdmissionFlow.OBJECT_READS, ErrorCode.OVERLOADED);
            try (var _ = new RequestAdmission(surveys, call.admission().controller()).admit(Outboxes.SURVEY_BYTES)) {
                return action.run(call);
            }
        };
    }

    private Response put(Endpoint.Call call) throws IOException {
        if (!NAME.matcher(call.variable()).matches()) {
            throw ErrorCode.INVALID_ARGUMENT.because("A trigger's name is 1 to 128 letters, digits, dots, dashes and"
                    + " underscores, and starts with a letter or a digit.");
        }
        TriggerRequest wanted = TriggerRequest.parse(call.request().readBody(TriggerRequest.MAX_BODY_BYTES));
        Caller caller = call.caller();
        caller.requireRead(wanted.prefix());
        caller.requireInvoke(wanted.function());
        if (!store.bucketExists(wanted.bucket(), Api.deadline())) {
            throw ErrorCode.INVALID_ARGUMENT.because("No bucket is named '" + wanted.bucket() + "'; make it first.");
        }
        if (functions.resolve(wanted.function()).isEmpty()) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "No function is named '" + wanted.function() + "'; deploy it first.");
        }
        var draft = new TriggerCatalog.Draft(
                wanted.prefix(),
                wanted.function(),
                wanted.arguments(),
                caller.isOwner() ? Optional.empty() : Optional.of(caller.accessKey()));
        return switch (triggers.catalog().put(call.variable(), draft, controlledBy(caller))) {
            case PutResult.Saved(Trigger saved) -> Json.response(200, Description.of(saved, Optional.empty(), null));
            case PutResult.NameTaken() ->
                throw ErrorCode.ACCESS_DENIED.because("A trigger of this name was made with other credentials.");
            case PutResult.PrefixStillNeeded(String prefix) ->
                throw ErrorCode.PREFIX_CHANGED.because("This trigger covers '" + prefix + "', and a prefix can only be"
                        + " widened, or writes under it could be missed. Make a second trigger, and delete this one.");
            case PutResult.TooMany() ->
                throw ErrorCode.STORAGE_FULL.because(
                        "A cluster has at most " + TriggerCatalog.MAX_TRIGGERS + " triggers; delete some.");
            case PutResult.TooManyOfKey() ->
                throw ErrorCode.STORAGE_FULL.because(
                        "A key has at most " + TriggerCatalog.MAX_TRIGGERS_OF_A_KEY + " triggers; delete some.");
        };
    }

    private Response delete(Endpoint.Call call) throws RequestFailure {
        if (!triggers.catalog().delete(call.variable(), controlledBy(call.caller()))) {
            throw noSuchTrigger(call);
        }
        return Json.response(200, Map.of("deleted", call.variable()));
    }

    private Response find(Endpoint.Call call) throws RequestFailure {
        return Json.response(
                200, describe(List.of(named(call, visibleTo(call.caller())))).getFirst());
    }

    private Response list(Endpoint.Call call) {
        List<Trigger> visible = triggers.catalog().list().stream()
                .filter(visibleTo(call.caller()))
                .toList();
        return Json.response(200, Map.of("triggers", visible.isEmpty() ? List.of() : describe(visible)));
    }

    private List<Description> describe(List<Trigger> chosen) {
        Partial<Map<Long, Backlog>> backlogs = triggers.backlogs().byTriggerId();
        return chosen.stream()
                .map(trigger -> Description.of(
                        trigger,
                        triggers.obstacleOf(trigger),
                        Counts.of(
                                backlogs.value().getOrDefault(trigger.id(), Backlog.getDefaultInstance()),
                                backlogs.unreachableShards(),
                                clock)))
                .toList();
    }

    private Response failures(Endpoint.Call call) throws RequestFailure {
        String limit = call.request().target().parameter("limit").orElse(String.valueOf(DEFAULT_FAILURES_LISTED));
        if (!limit.matches("[1-9]\\d{0,8}") || Integer.parseInt(limit) > MAX_FAILURES_LISTED) {
            throw ErrorCode.INVALID_ARGUMENT.because("'limit' is a number from 1 to " + MAX_FAILURES_LISTED + ".");
        }
        Optional<FailurePosition> from = positionIn(call.request().target().parameter("from"));
        Partial<FailurePage> page =
                triggers.backlogs().failures(named(call, controlledBy(call.caller())), Integer.parseInt(limit), from);
        List<Failure> failures = page.value().events().stream()
                .map(event -> Failure.of(event, call.caller().invocationPrefix()))
                .toList();
        Optional<String> next =
                page.value().next().map(position -> HexFormat.of().formatHex(position.toByteArray()));
        return Json.response(200, new TriggerReplies.Failures(failures, next.orElse(null), page.unreachableShards()));
    }

    private static Optional<FailurePosition> positionIn(Optional<String> token) throws RequestFailure {
        try {
            return token.filter(text -> !text.isEmpty()).isEmpty()
                    ? Optional.empty()
                    : Optional.of(FailurePosition.parseFrom(HexFormat.of().parseHex(token.get())));
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            throw ErrorCode.INVALID_ARGUMENT.because("'from' is the 'next' of an earlier reply.");
        }
    }

    private Response changeFailures(
            Endpoint.Call call, String verb, BiFunction<Trigger, Optional<String>, Partial<Integer>> change)
            throws RequestFailure {
        Optional<String> object = call.request().target().parameter("object");
        if (object.filter(String::isEmpty).isPresent()) {
            throw ErrorCode.INVALID_ARGUMENT.because("'object' is BUCKET/KEY. Leave it out to mean every object.");
        }
        Partial<Integer> changed = change.apply(named(call, controlledBy(call.caller())), object);
        return Json.response(200, Map.of(verb, changed.value(), "unreachable_shards", changed.unreachableShards()));
    }

    private Trigger named(Endpoint.Call call, Predicate<Trigger> allowed) throws RequestFailure {
        return triggers.catalog().list().stream()
                .filter(trigger -> trigger.name().equals(call.variable()))
                .filter(allowed)
                .findAny()
                .orElseThrow(() -> noSuchTrigger(call));
    }

    private static Predicate<Trigger> controlledBy(Caller caller) {
        return trigger -> caller.isOwner() || trigger.accessKey().equals(Optional.of(caller.accessKey()));
    }

    private static Predicate<Trigger> visibleTo(Caller caller) {
        return controlledBy(caller).or(_ -> caller.permissions().monitor());
    }

    private static RequestFailure noSuchTrigger(Endpoint.Call call) {
        return ErrorCode.NO_SUCH_TRIGGER.because(
                "No trigger is named '" + call.variable() + "', or it was made with other credentials.");
    }
}
