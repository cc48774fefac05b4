package dev.driftwood.gateway.api;

import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.outside.AllowedHosts;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.trigger.Trigger;
import dev.driftwood.invocation.trigger.Trigger.Kind;
import dev.driftwood.invocation.trigger.TriggerBacklogs.Totals;
import dev.driftwood.invocation.trigger.TriggerCatalog;
import dev.driftwood.invocation.trigger.TriggerCatalog.PutResult;
import dev.driftwood.invocation.trigger.TriggerService;
import dev.driftwood.invocation.wire.TriggerDefinition;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.wire.EventFilter;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes, shows, changes and deletes triggers, or else jobs. */
public final class TriggerEndpoints {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    private final Kind kind;
    private final TriggerService triggers;
    private final TriggerAccess access;
    private final Functions functions;
    private final ObjectStore store;
    private final AllowedHosts receivers;
    private final ShardSurveyLimiter surveys;
    private final InstantSource clock;

    public TriggerEndpoints(
            Kind kind,
            TriggerService triggers,
            Functions functions,
            ObjectStore store,
            AllowedHosts receivers,
            ShardSurveyLimiter surveys,
            InstantSource clock) {
        this.kind = kind;
        this.triggers = triggers;
        access = new TriggerAccess(triggers.catalog(), kind);
        this.functions = functions;
        this.store = store;
        this.receivers = receivers;
        this.surveys = surveys;
        this.clock = clock;
    }

    public List<Endpoint> endpoints() {
        String one = access.path() + "/{name}";
        String noun = kind.noun();
        AcceptedInputs body = AcceptedInputs.NONE.withBody();
        AcceptedInputs wait = AcceptedInputs.NONE.withParameters("wait");
        Stream<Endpoint> ofJobs = Stream.of(
                Endpoint.of("pause_job", "POST", one + "/pause", call -> redefine(call, job -> job.setIsPaused(true))),
                Endpoint.of(
                        "resume_job", "POST", one + "/resume", call -> redefine(call, job -> job.setIsPaused(false))),
                Endpoint.of("change_job", "PATCH", one, this::change).accepting(body));
        Stream<Endpoint> ofBoth = Stream.of(
                Endpoint.of("put_" + noun, "PUT", one, this::put).accepting(body),
                Endpoint.of("find_" + noun, "GET", one, surveys.inTurn(this::find))
                        .accepting(wait),
                Endpoint.of("delete_" + noun, "DELETE", one, this::delete),
                Endpoint.of("list_" + noun + "s", "GET", access.path(), surveys.inTurn(this::list))
                        .accepting(wait));
        // A variable may hold slashes, so the longer paths come first.
        return Stream.of(
                        new TriggerFailureEndpoints(access, triggers.backlogs(), surveys).endpoints(),
                        ofJobs.filter(_ -> kind == Kind.JOB),
                        ofBoth)
                .flatMap(endpoints -> endpoints)
                .map(endpoint -> endpoint.openTo(Audience.ANY_KEY))
                .toList();
    }

    private Response put(Endpoint.Call call) throws IOException {
        String name = call.variable();
        if (!NAME.matcher(name).matches()) {
            throw ErrorCode.INVALID_ARGUMENT.because("A " + kind.noun() + "'s name is 1 to 128 letters, digits, dots,"
                    + " dashes and underscores, and starts with a letter or a digit.");
        }
        boolean isJob = kind == Kind.JOB;
        TriggerRequest wanted = TriggerRequest.parse(
                call.request().readBody(TriggerRequest.MAX_BODY_BYTES),
                isJob ? TriggerRequest.OF_A_JOB : TriggerRequest.OF_A_TRIGGER);
        if ((isJob || wanted.coversExisting()) && wanted.filter().getSkipsWrites()) {
            throw ErrorCode.INVALID_ARGUMENT.because("Objects that exist count as written, so 'on' needs \"write\".");
        }
        Caller caller = call.caller();
        caller.requireRead(wanted.filter().getPrefix());
        check(wanted, caller);
        if (!store.bucketExists(wanted.bucket(), Api.deadline())) {
            throw ErrorCode.INVALID_ARGUMENT.because("No bucket is named '" + wanted.bucket() + "'; make it first.");
        }
        if (isJob || wanted.coversExisting()) {
            OriginEndpoints.requireNoOrigin(store, wanted.bucket());
        }
        TriggerDefinition definition = wanted.applyTo(
                        TriggerDefinition.newBuilder().setAccessKey(caller.account()))
                .build();
        Predicate<Trigger> isOwn = TriggerAccess.controlledBy(caller);
        return reply(saved(
                isJob
                        ? triggers.starter().startJob(name, wanted.filter(), definition, isOwn)
                        : triggers.starter()
                                .putTrigger(name, wanted.filter(), definition, wanted.coversExisting(), isOwn)));
    }

    private void check(TriggerRequest wanted, Caller caller) throws RequestFailure {
        if (wanted.receiver().isPresent()) {
            var _ = receivers.check(wanted.receiver().get());
        }
        if (wanted.function().isPresent()) {
            String function = wanted.function().get();
            caller.requireInvoke(function);
            if (functions.resolve(function).isEmpty()) {
                throw ErrorCode.INVALID_ARGUMENT.because("No function is named '" + function + "'; deploy it first.");
            }
        }
    }

    private Trigger saved(PutResult result) throws RequestFailure {
        return switch (result) {
            case PutResult.Saved(Trigger saved) -> saved;
            case PutResult.NameTaken() ->
                throw ErrorCode.ACCESS_DENIED.because(
                        "A " + kind.noun() + " of this name was made with other credentials.");
            case PutResult.OtherJob() ->
                throw ErrorCode.JOB_EXISTS.because(
                        "A different job has this name. Choose another name, or delete that job.");
            case PutResult.FilterStillNeeded(EventFilter filter) ->
                throw ErrorCode.PREFIX_CHANGED.because(
                        "This trigger covers '" + filter.getPrefix() + "'. Its prefix, 'suffixes' and 'on'"
                                + " can only be widened, or changes could be missed."
                                + " Make a second trigger, and delete this one.");
            case PutResult.TooLateForAWalk() ->
                throw ErrorCode.INVALID_ARGUMENT.because(
                        "Only a new trigger takes 'existing', since this one would act again"
                                + " on what it has acted on. Leave it out, and start a job for the older objects.");
            case PutResult.TooMany() ->
                throw ErrorCode.STORAGE_FULL.because(
                        "A cluster has at most " + TriggerCatalog.MAX_TRIGGERS + " triggers and jobs; delete some.");
            case PutResult.TooManyOfKey() ->
                throw ErrorCode.STORAGE_FULL.because("A key has at most " + TriggerCatalog.MAX_TRIGGERS_OF_A_KEY
                        + " triggers and jobs; delete some.");
        };
    }

    private Response change(Endpoint.Call call) throws IOException {
        byte[] body = call.request().readBody(TriggerRequest.MAX_BODY_BYTES);
        Trigger stored = access.controlled(call);
        TriggerRequest wanted = TriggerRequest.parseChange(body, stored.filter());
        TriggerDefinition job = stored.definition();
        // The job runs with its maker's rights, and only the caller's have been checked.
        if (!wanted.function().orElse(job.getFunction()).equals(job.getFunction())
                && !job.getAccessKey().equals(call.caller().account())) {
            throw ErrorCode.ACCESS_DENIED.because("Only the key that started a job may give it another function.");
        }
        check(wanted, call.caller());
        return redefine(call, wanted::applyTo);
    }

    private Response redefine(Endpoint.Call call, UnaryOperator<TriggerDefinition.Builder> edit) throws RequestFailure {
        return reply(
                triggers.catalog().redefine(access.controlled(call), edit).orElseThrow(() -> access.notFound(call)));
    }

    /** A change has been made by now, so its reply asks no shard and cannot fail. */
    private Response reply(Trigger saved) {
        return Json.response(200, TriggerReplies.describe(saved, Optional.empty(), Optional.empty(), clock, true));
    }

    private Response delete(Endpoint.Call call) throws RequestFailure {
        Predicate<Trigger> mayDelete = TriggerAccess.controlledBy(call.caller()).and(found -> found.kind() == kind);
        if (!triggers.catalog().delete(kind.qualify(call.variable()), mayDelete)) {
            throw access.notFound(call);
        }
        return Json.response(200, Map.of("deleted", call.variable()));
    }

    private Response find(Endpoint.Call call) throws RequestFailure {
        return Json.response(200, describe(List.of(access.visible(call)), call).getFirst());
    }

    private Response list(Endpoint.Call call) throws RequestFailure {
        List<Trigger> visible = access.visibleTo(call.caller());
        return Json.response(200, Map.of(kind.noun() + "s", visible.isEmpty() ? List.of() : describe(visible, call)));
    }

    private List<TriggerReplies.Description> describe(List<Trigger> chosen, Endpoint.Call call) throws RequestFailure {
        Optional<Totals> totals = Optional.of(
                triggers.backlogs().waiting(ShardSurveyLimiter.patienceOf(call)).totals());
        return chosen.stream()
                .map(trigger -> TriggerReplies.describe(
                        trigger,
                        triggers.obstacleOf(trigger),
                        totals,
                        clock,
                        TriggerAccess.controlledBy(call.caller()).test(trigger)))
                .toList();
    }
}
