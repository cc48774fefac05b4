package dev.driftwood.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.api.InvocationBody.State;
import dev.driftwood.gateway.api.Json.Problem;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.QuickRefusal;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.outside.AllowedHosts;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.invocation.CallForwarder;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.InvocationReply;
import dev.driftwood.invocation.InvocationRequest;
import dev.driftwood.invocation.Invocations;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Invokes functions and looks invocations up. A reply's status and state say exactly what the client may conclude, so
 * {@code refused} is said only before a request has been handed on, or on the word of {@link Invocations}.
 */
public final class InvocationEndpoints {
    private static final Logger log = LoggerFactory.getLogger(InvocationEndpoints.class);

    /** An accepted invocation ends within this time if it has its majorities. After it, the reply is "pending". */
    private static final Duration MAX_WAIT = InvocationDeadline.PROMISED_ANSWER;

    /** The bytes, their text, and the tree that proves it to be JSON. */
    private static final int MEMORY_PER_BYTE = 8;

    private static final String RECORDS = "/v1/invocations/";
    private static final Pattern ID = Pattern.compile("[ -~]{1," + InvocationRequest.MAX_ID_LENGTH + "}");
    private static final Pattern PREFERS_ASYNC = Pattern.compile("(?i)(^|,) *respond-async *($|[,;])");
    private static final Pattern PREFERS_BACKGROUND = Pattern.compile("(?i)(^|,) *background *($|[,;])");
    private static final Pattern PREFERS_FIRST_SEND = Pattern.compile("(?i)(^|,) *first-send *($|[,;])");
    private static final Pattern PREFERS_WAIT = Pattern.compile("(?i)(?:^|,) *wait *= *(\\d{1,9})");

    /** A full node's refusal before and after its id, which is all that differs among thousands a second. */
    private static final String[] FULL_AROUND_ID = withoutRecord("ID", ErrorCode.OVERLOADED.because(Invocations.FULL))
            .bodyInMemory()
            .orElseThrow()
            .toStringUtf8()
            .split("\"ID\"", 2);

    private final Invocations invocations;
    private final CallForwarder forwarder;
    private final AllowedHosts receivers;
    private final Consumer<String> onRefused;

    /** @param onRefused is told the function's name whenever a send is refused for overload or an unavailable shard */
    public InvocationEndpoints(
            Invocations invocations, CallForwarder forwarder, AllowedHosts receivers, Consumer<String> onRefused) {
        this.receivers = receivers;
        this.onRefused = onRefused;
        this.invocations = invocations;
        this.forwarder = forwarder;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("invoke", "POST", "/v1/functions/{name}/invocations", this::invoke)
                        .accepting(AcceptedInputs.NONE
                                .withHeaders("idempotency-key", "driftwood-notify")
                                .withBody())
                        .openTo(Audience.INVOKERS)
                        .withErrors(InvocationEndpoints::failed),
                Endpoint.of(
                                "find_invocation",
                                "GET",
                                "/v1/invocations/{id}",
                                Endpoint.admitted(AdmissionFlow.OUTCOME_QUERIES, this::find))
                        .openTo(Audience.ANY_KEY));
    }

    static @Nullable String keyOf(Endpoint.Call call) throws RequestFailure {
        String id = call.request().header("Idempotency-Key").orElse(null);
        if (id != null && !ID.matcher(id).matches()) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "An Idempotency-Key is 1 to " + InvocationRequest.MAX_ID_LENGTH + " printable ASCII characters.");
        }
        return id;
    }

    private Response invoke(Endpoint.Call call) throws IOException {
        String id = keyOf(call);
        try {
            String arguments = arguments(call);
            if (id == null) {
                id = invocations.newIds().next(call.caller().invocationPrefix(), Json.outputOf(arguments));
            }
            return accepted(id, send(call, id, arguments, patience(call.request())));
        } catch (RequestFailure failure) {
            if (failure.code() == ErrorCode.OVERLOADED || failure.code() == ErrorCode.SERVICE_UNAVAILABLE) {
                onRefused.accept(call.variable());
            }
            Response refusal = withoutRecord(id, failure);
            return failure.code() == ErrorCode.OVERLOADED ? refusal.repeatedBy(whileFull(call)) : refusal;
        }
    }

    /** It keeps nothing of the request, which no budget covers any more. */
    private QuickRefusal whileFull(Endpoint.Call call) {
        String function = call.variable();
        boolean isBackground = PREFERS_BACKGROUND
                .matcher(call.request().header("Prefer").orElse(""))
                .find();
        Predicate<String> refuses = forwarder.screenFor(function, call.caller().grants(), isBackground);
        return (header, arguments) -> {
            Optional<String> id = header.apply("Idempotency-Key");
            if ((id.isPresent() && !ID.matcher(id.get()).matches()) || !refuses.test(arguments)) {
                return Optional.empty();
            }
            String quotedId = id.map(key ->
                            '"' + new String(JsonStringEncoder.getInstance().quoteAsString(key)) + '"')
                    .orElse("null");
            return Optional.of((FULL_AROUND_ID[0] + quotedId + FULL_AROUND_ID[1]).getBytes(UTF_8));
        };
    }

    /** Invokes the function that the call's path names. Anything but acceptance is thrown. */
    private InvocationRecord send(Endpoint.Call call, String id, String arguments, Duration wait)
            throws RequestFailure {
        Caller caller = call.caller();
        var request = new InvocationRequest(
                caller.invocationPrefix() + id,
                call.variable(),
                arguments,
                caller.grants(),
                Optional.empty(),
                call.request().traceparent(),
                caller.account(),
                handling(call.request(), wait));
        return send(forwarder, request, wait);
    }

    static InvocationRecord send(CallForwarder forwarder, InvocationRequest request, Duration wait)
            throws RequestFailure {
        return switch (tryInvoke(forwarder, request, wait)) {
            case InvocationReply.Accepted accepted -> accepted.record();
            case InvocationReply.Refused(InvocationReply.Reason reason, String message) ->
                throw codeFor(reason).because(message);
            case InvocationReply.Unknown(String message) ->
                throw ErrorCode.OUTCOME_UNKNOWN.because(
                        "Acceptance was not confirmed (" + message + "). Send it again with this id as its key.");
        };
    }

    private static InvocationReply tryInvoke(CallForwarder forwarder, InvocationRequest request, Duration wait) {
        try {
            return forwarder.invoke(request, wait);
        } catch (RuntimeException e) {
            // Neither "refused" nor "failed" would be known to be true.
            log.error("Invocation {} met an unexpected error", request.id(), e);
            return new InvocationReply.Unknown("the node failed unexpectedly; its log says how");
        }
    }

    private Response find(Endpoint.Call call) throws RequestFailure {
        try {
            InvocationRecord record = invocations
                    .find(call.caller().invocationPrefix() + call.variable())
                    .orElseThrow(() -> ErrorCode.NO_SUCH_INVOCATION.because(
                            "No invocation with this id has been accepted, or its record has expired."));
            return Json.response(200, InvocationBody.of(call.variable(), record));
        } catch (HomeUnreachable e) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("The invocation's home cannot be reached: " + e.getMessage());
        }
    }

    /** Once the arguments are text, {@link Invocations} accounts for them. */
    static String arguments(Endpoint.Call call) throws IOException {
        int maxBytes = InvocationRequest.MAX_ARGUMENTS_BYTES;
        try (var _ = call.admission().admitBody(call.request(), maxBytes, MEMORY_PER_BYTE)) {
            byte[] body = call.request().readAdmittedBody(maxBytes);
            return body.length == 0 ? "{}" : Json.unambiguous(body);
        }
    }

    private InvocationRequest.Handling handling(Request request, Duration wait) throws RequestFailure {
        Optional<String> receiver = request.header("Driftwood-Notify");
        return new InvocationRequest.Handling(
                PREFERS_BACKGROUND.matcher(request.header("Prefer").orElse("")).find(),
                wait.isZero(),
                receiver.isPresent() ? receivers.check(receiver.get()).uri().toString() : "",
                request.header("Idempotency-Key").isEmpty()
                        || PREFERS_FIRST_SEND
                                .matcher(request.header("Prefer").orElse(""))
                                .find());
    }

    /** The JSON with which a look-up by the invocation's own caller is answered. */
    public static byte[] asItsCallerSeesIt(InvocationRecord record) {
        String key = record.call().accessKey();
        return Json.bytes(InvocationBody.of(record.id().substring(key == null ? 0 : key.length() + 1), record));
    }

    /** RFC 7240. */
    private static Duration patience(Request request) {
        String preferences = request.header("Prefer").orElse("");
        var wait = PREFERS_WAIT.matcher(preferences);
        if (wait.find()) {
            return Duration.ofSeconds(Math.min(Long.parseLong(wait.group(1)), MAX_WAIT.toSeconds()));
        }
        return PREFERS_ASYNC.matcher(preferences).find() ? Duration.ZERO : MAX_WAIT;
    }

    static Response accepted(String id, InvocationRecord record) {
        int status = switch (record.state()) {
            case SUCCEEDED -> 200;
            case PENDING -> 202;
            case FAILED -> record.failure() != null && record.failure().functionsFault() ? 422 : 500;
        };
        return Json.response(status, InvocationBody.of(id, record))
                .with("Location", RECORDS + PercentEncoding.encode(id));
    }

    /** The failure that stands in for a reply that found no room has that reply's {@code Location}. */
    static Response failed(RequestFailure failure) {
        String id = failure.header("Location")
                .map(record -> URI.create(record).getPath().substring(RECORDS.length()))
                .orElse(null);
        return withoutRecord(id, failure);
    }

    static Response withoutRecord(@Nullable String id, RequestFailure failure) {
        State state = failure.code() == ErrorCode.OUTCOME_UNKNOWN ? State.UNKNOWN : State.REFUSED;
        var body = InvocationBody.withoutRecord(id, state, Problem.of(failure));
        return failure.toResponse(Json.CONTENT_TYPE, Json.bytes(body));
    }

    private static ErrorCode codeFor(InvocationReply.Reason reason) {
        return switch (reason) {
            case UNKNOWN_FUNCTION -> ErrorCode.NO_SUCH_FUNCTION;
            case CONFLICT -> ErrorCode.IDEMPOTENCY_CONFLICT;
            case OVERLOADED -> ErrorCode.OVERLOADED;
            case UNAVAILABLE -> ErrorCode.SERVICE_UNAVAILABLE;
        };
    }
}
