package dev.driftwood.gateway.api;

import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.RequestAdmission;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * One method on one path.
 *
 * @param operation its name in metrics and in the OpenAPI file
 * @param path may hold one variable in braces, which stands for any text, slashes included. Two with a slash
 *     between them count as one, whose text has a slash
 * @param errors words a failure, also one from before the action ran
 */
public record Endpoint(
        String operation,
        String method,
        String path,
        Audience audience,
        AcceptedInputs inputs,
        Action action,
        Function<RequestFailure, Response> errors) {

    /** Who may call it. */
    public enum Audience {
        OWNER,
        MONITORS,
        /** Those who may invoke the function that the path's variable names. */
        INVOKERS,
        /** Those who may deploy it. */
        DEPLOYERS,
        INVOKERS_AND_DEPLOYERS,
        /** Those who may read the object that the path's variable names. */
        READERS,
        ANY_KEY,
        ANYBODY
    }

    /** @param variable the decoded text that stood for the path's variable; empty if it has none */
    public record Call(Request request, Caller caller, String variable, RequestAdmission admission) {
        /** A parameter that is false unless it is given. */
        boolean flag(String name) throws RequestFailure {
            List<String> values = request.target().all(name);
            if (!Set.of("true", "false").containsAll(values)) {
                throw ErrorCode.INVALID_ARGUMENT.because(name + " is true or false.");
            }
            return values.contains("true");
        }
    }

    @FunctionalInterface
    public interface Action {
        Response run(Call call) throws IOException;
    }

    /** It is for the owner alone, until it is opened to others, and takes no parameter and no body. */
    public static Endpoint of(String operation, String method, String path, Action action) {
        return new Endpoint(operation, method, path, Audience.OWNER, AcceptedInputs.NONE, action, Json::error);
    }

    public Endpoint openTo(Audience others) {
        return new Endpoint(operation, method, path, others, inputs, action, errors);
    }

    public Endpoint accepting(AcceptedInputs others) {
        return new Endpoint(operation, method, path, audience, others, action, errors);
    }

    public Endpoint withErrors(Function<RequestFailure, Response> wording) {
        return new Endpoint(operation, method, path, audience, inputs, action, wording);
    }

    /** Its requests count as unfinished work of the flow, and are refused when the node has too much. */
    public static Action admitted(AdmissionFlow flow, Action action) {
        return call -> call.admission().ifThereIsTime(flow, ErrorCode.OVERLOADED, () -> action.run(call));
    }

    /** For a reply that can take megabytes to build, which it does before it can be charged to its connection. */
    public Endpoint oneAtATime() {
        var turn = new Budget(operation, 1);
        Action inTurn = call -> {
            try (var _ = new RequestAdmission(turn, call.admission().controller()).admit(1)) {
                return action.run(call);
            }
        };
        return new Endpoint(operation, method, path, audience, inputs, inTurn, errors);
    }

    void authorize(Caller caller, String variable) throws RequestFailure {
        switch (audience) {
            case OWNER -> caller.requireOwner();
            case MONITORS -> caller.requireMonitor();
            case INVOKERS -> caller.requireInvoke(variable);
            case DEPLOYERS -> caller.requireDeploy(variable);
            case INVOKERS_AND_DEPLOYERS -> {
                if (!caller.permissions().mayDeploy(variable)) {
                    caller.requireInvoke(variable);
                }
            }
            case READERS -> caller.requireRead(variable);
            case ANY_KEY, ANYBODY -> {}
        }
    }

    boolean accepts(String requestMethod) {
        return method.equals(requestMethod.equals("HEAD") ? "GET" : requestMethod);
    }

    /** The variable's text, if the path is this endpoint's. */
    Optional<String> match(String requestPath) {
        int before = path.indexOf('{');
        if (before < 0) {
            return path.equals(requestPath) ? Optional.of("") : Optional.empty();
        }
        String suffix = path.substring(path.lastIndexOf('}') + 1);
        int end = requestPath.length() - suffix.length();
        return end > before && requestPath.regionMatches(0, path, 0, before) && requestPath.endsWith(suffix)
                ? Optional.of(requestPath.substring(before, end))
                        .filter(text -> text.contains("/") || !path.contains("}/{"))
                : Optional.empty();
    }
}
