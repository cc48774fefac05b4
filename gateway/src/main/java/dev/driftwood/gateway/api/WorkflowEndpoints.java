package dev.driftwood.gateway.api;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.outside.AllowedHosts;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.invocation.CallForwarder;
import dev.driftwood.invocation.InvocationIdGenerator;
import dev.driftwood.invocation.InvocationRequest;
import dev.driftwood.invocation.failure.FailureSearch;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.wire.IndexedFailure;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.workflow.WorkflowRun;
import dev.driftwood.invocation.workflow.WorkflowService;
import dev.driftwood.invocation.workflow.Workflows;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.FailurePage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, lists, shows, cancels and retries workflows. A key sees only its own, and the owner sees all. */
public record WorkflowEndpoints(
        WorkflowService service,
        InvocationIdGenerator newIds,
        CallForwarder forwarder,
        AllowedHosts receivers,
        ShardSurveyLimiter surveys) {
    private static final Pattern PREFERS_FOREGROUND = Pattern.compile("(?i)(^|,) *foreground *($|[,;])");
    private static final Duration WAIT_FOR_CANCEL = Duration.ofSeconds(5);
    private static final Duration ASK_INTERVAL = Duration.ofMillis(100);
    private static final int RECORDS_AT_ONCE = 8;

    record Page(List<WorkflowBody> workflows, @Nullable String next, int unreachableShards) {}

    public List<Endpoint> endpoints() {
        String one = "/v1/workflows/{id}";
        AcceptedInputs run = AcceptedInputs.NONE.withParameters("run");
        return List.of(
                Endpoint.of("start_workflow", "POST", "/v1/functions/{name}/workflows", this::start)
                        .accepting(AcceptedInputs.NONE
                                .withHeaders("idempotency-key", "driftwood-notify")
                                .withBody())
                        .openTo(Audience.INVOKERS)
                        .withErrors(failure -> InvocationEndpoints.withoutRecord(null, failure)),
                Endpoint.of("list_workflows", "GET", "/v1/workflows", surveys.inTurn(this::list))
                        .accepting(AcceptedInputs.NONE.withParameters(
                                "state", "function", "since", "limit", "from", "wait"))
                        .openTo(Audience.ANY_KEY),
                forAnyKey("find_workflow", "GET", one, call -> reply(200, call, find(call))),
                forAnyKey("cancel_workflow", "DELETE", one, this::cancel).accepting(run),
                forAnyKey("retry_workflow", "POST", one + "/retry", this::retry).accepting(run));
    }

    private static Endpoint forAnyKey(String operation, String method, String path, Endpoint.Action action) {
        return Endpoint.of(operation, method, path, Endpoint.admitted(AdmissionFlow.OUTCOME_QUERIES, action))
                .openTo(Audience.ANY_KEY);
    }

    private Response start(Endpoint.Call call) throws IOException {
        Caller caller = call.caller();
        String key = InvocationEndpoints.keyOf(call);
        String id = key != null ? key : newIds.next(caller.invocationPrefix(), Optional.empty());
        try {
            if (id.equals(".") || id.equals("..")) {
                throw ErrorCode.INVALID_ARGUMENT.because(
                        "A workflow's id cannot be . or .., since browsers drop those from a path.");
            }
            Optional<String> receiver = call.request().header("Driftwood-Notify");
            var request = new InvocationRequest(
                    caller.invocationPrefix() + id,
                    call.variable(),
                    InvocationEndpoints.arguments(call),
                    caller.grants(),
                    Optional.empty(),
                    call.request().traceparent(),
                    caller.account(),
                    new InvocationRequest.Handling(
                            !PREFERS_FOREGROUND
                                    .matcher(call.request().header("Prefer").orElse(""))
                                    .find(),
                            true,
                            receiver.isPresent()
                                    ? receivers.check(receiver.get()).uri().toString()
                                    : "",
                            key == null));
            return reply(202, call, startOrJoin(request))
                    .with("Location", "/v1/workflows/" + PercentEncoding.encode(id));
        } catch (RequestFailure failure) {
            return InvocationEndpoints.withoutRecord(id, failure);
        }
    }

    /** A workflow may outlive its function's name, and the record of its first step. */
    private WorkflowReport startOrJoin(InvocationRequest request) throws RequestFailure {
        RequestFailure ifAbsent = ErrorCode.IDEMPOTENCY_CONFLICT.because(
                "This id named a workflow that has just expired, or that a revival has lost.");
        try {
            var _ = InvocationEndpoints.send(forwarder, request.asWorkflow(), Duration.ZERO);
        } catch (RequestFailure failure) {
            if (failure.code() != ErrorCode.IDEMPOTENCY_CONFLICT && failure.code() != ErrorCode.NO_SUCH_FUNCTION) {
                throw failure;
            }
            ifAbsent = failure;
        }
        Optional<WorkflowReport> found;
        try {
            found = service.workflows().find(request.id());
        } catch (StoreException silence) {
            throw ErrorCode.OUTCOME_UNKNOWN.because("It may have started. Send it again with this id as its key.");
        }
        if (found.isEmpty()) {
            throw ifAbsent;
        }
        var first = found.get().getWorkflow().getRequest();
        if (!found.get().getWorkflow().getIsFromReceipts()
                && !RequestDigests.ofRequest(first.getCode().getFunction(), first.getArguments())
                        .equals(RequestDigests.ofRequest(request.function(), request.arguments()))) {
            throw ErrorCode.IDEMPOTENCY_CONFLICT.because(
                    "This id already names a workflow with another function or other arguments.");
        }
        return found.get();
    }

    private WorkflowReport find(Endpoint.Call call) throws RequestFailure {
        return existing(service.workflows().find(call.caller().invocationPrefix() + call.variable()));
    }

    private Response cancel(Endpoint.Call call) throws RequestFailure {
        WorkflowReport found = find(call);
        WorkflowRun run = namedRun(call, found);
        WorkflowReport report = run.isSameAs(WorkflowRun.of(found))
                ? existing(service.workflows().cancel(found))
                : found;
        if (!run.isSameAs(WorkflowRun.of(report))) {
            throw ErrorCode.IDEMPOTENCY_CONFLICT.because(
                    "It has been retried or started anew since, so it was not cancelled. Look at it again.");
        }
        Deadline deadline = Deadline.after(service.workflows().clock(), WAIT_FOR_CANCEL);
        while (Workflows.stateOf(report) == Workflows.State.RUNNING && deadline.pause(ASK_INTERVAL)) {
            report = find(call);
        }
        return reply(Workflows.stateOf(report) == Workflows.State.RUNNING ? 202 : 200, call, report);
    }

    private Response retry(Endpoint.Call call) throws RequestFailure {
        WorkflowReport found = find(call);
        WorkflowRun run = namedRun(call, found);
        if (run.hasEnded() && run.precedes(WorkflowRun.of(found))) {
            // That failure has been retried, perhaps by an earlier send of this request.
            return reply(202, call, found);
        } else if (!run.equals(WorkflowRun.of(found))) {
            throw ErrorCode.NOT_RESUMABLE.because(
                    "The run that this names is not the one that failed. Look at it again.");
        } else if (!Workflows.mayRetry(found)) {
            throw ErrorCode.NOT_RESUMABLE.because(
                    Workflows.stateOf(found) == Workflows.State.FAILED
                            ? "It has passed a limit, lost writes in a revival, or left its event to another. Start a new workflow."
                            : "Only a workflow that has failed can be retried.");
        }
        WorkflowReport resumed = existing(service.workflows().retry(found));
        if (!run.precedes(WorkflowRun.of(resumed))) {
            throw ErrorCode.NOT_RESUMABLE.because("Its trigger is acting on its object. Retry it once that has ended.");
        }
        return reply(202, call, resumed);
    }

    /** A request that names none is for the present one. */
    private static WorkflowRun namedRun(Endpoint.Call call, WorkflowReport found) throws RequestFailure {
        return call.request()
                .target()
                .parameter("run")
                .map(WorkflowRun::parse)
                .orElseGet(() -> Optional.of(WorkflowRun.of(found)))
                .orElseThrow(() -> ErrorCode.INVALID_ARGUMENT.because(
                        "'run' is the field of that name in the workflow's record."));
    }

    /** The index knows no states, so a page may be short, or empty, and still have a next. */
    private Response list(Endpoint.Call call) throws RequestFailure {
        Optional<String> state = call.request().target().parameter("state");
        if (state.isPresent()
                && Stream.of(Workflows.State.values()).map(WorkflowBody::nameOf).noneMatch(state.get()::equals)) {
            throw ErrorCode.INVALID_ARGUMENT.because("'state' is running, succeeded, failed or cancelled.");
        }
        FailureSearch.Page page =
                service.index().find(FailureEndpoints.queryOf(call), ShardSurveyLimiter.patienceOf(call));
        List<WorkflowBody> records = new ArrayList<>();
        long bytes = 0;
        for (List<IndexedFailure> batch : page.failures().stream()
                .gather(Gatherers.windowFixed(RECORDS_AT_ONCE))
                .toList()) {
            if (bytes > FailurePage.MAX_BYTES) {
                page = new FailureSearch.Page(
                        List.of(), Optional.of(batch.getFirst().getPosition()), page.unreachableShards());
                break;
            }
            for (WorkflowReport report : batch.stream()
                    .gather(Gatherers.mapConcurrent(
                            RECORDS_AT_ONCE, listed -> service.workflows().find(listed.getInvocation())))
                    .flatMap(Optional::stream)
                    .filter(found -> state.stream().allMatch(WorkflowBody.nameOf(Workflows.stateOf(found))::equals))
                    .toList()) {
                records.add(WorkflowBody.of(call, report));
                bytes += Json.bytes(records.getLast()).length;
            }
        }
        return Json.response(200, new Page(records, Pages.next(page.next()), page.unreachableShards()));
    }

    private static WorkflowReport existing(Optional<WorkflowReport> found) throws RequestFailure {
        return found.orElseThrow(() ->
                ErrorCode.NO_SUCH_WORKFLOW.because("No workflow with this id has started, or its record has expired."));
    }

    private static Response reply(int status, Endpoint.Call call, WorkflowReport report) {
        return Json.response(status, WorkflowBody.of(call, report));
    }
}
