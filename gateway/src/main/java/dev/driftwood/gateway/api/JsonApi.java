package dev.driftwood.gateway.api;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.RequestAdmission;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds a request's endpoint: the first that matches. No bucket is shadowed by {@code /v1}, which is too short a name for one. */
public final class JsonApi implements Api {
    private final List<Endpoint> endpoints;
    private final Set<String> paths;
    private final RequestAdmission admission;

    public JsonApi(List<Endpoint> endpoints, RequestAdmission admission) {
        byte[] openApi = ClasspathResources.read(JsonApi.class, "openapi.yaml");
        var descriptions = Stream.of(
                        Endpoint.of("index", "GET", "/v1", _ -> index()),
                        Endpoint.of(
                                "openapi",
                                "GET",
                                "/v1/openapi.yaml",
                                _ -> Response.of(200, "application/yaml", openApi)))
                .map(endpoint -> endpoint.openTo(Audience.ANY_KEY));
        this.endpoints = Stream.concat(endpoints.stream(), descriptions).toList();
        this.paths = this.endpoints.stream().map(Endpoint::path).collect(toSet());
        this.admission = admission;
    }

    public boolean owns(String path) {
        return path.startsWith("/v1/") || paths.contains(path);
    }

    @Override
    public boolean isOpenToAll(Request request) {
        return find(request.method(), request.target().path())
                .map(endpoint -> endpoint.audience() == Audience.ANYBODY)
                .orElse(false);
    }

    @Override
    public Route route(Request request, Caller caller) throws IOException {
        String path = request.target().path();
        Endpoint endpoint = find(request.method(), path).orElseThrow(() -> noEndpoint(path));
        var call = new Endpoint.Call(request, caller, endpoint.match(path).orElseThrow(), admission);
        endpoint.authorize(caller, call.variable());
        endpoint.inputs().check(request, ErrorCode.INVALID_ARGUMENT);
        return new Route(endpoint.operation(), () -> endpoint.action().run(call));
    }

    @Override
    public Response render(RequestFailure failure, HttpExchange exchange) {
        Response response = find(exchange.method(), exchange.rawPath())
                .map(endpoint -> endpoint.errors().apply(failure))
                .orElseGet(() -> Json.error(failure));
        return failure.code() == ErrorCode.UNAUTHENTICATED ? response.with("WWW-Authenticate", "Bearer") : response;
    }

    private Response index() {
        var operations = new TreeMap<String, String>();
        endpoints.forEach(endpoint -> operations.put(endpoint.operation(), endpoint.method() + " " + endpoint.path()));
        return Json.response(200, operations);
    }

    private Optional<Endpoint> find(String method, String path) {
        return endpoints.stream()
                .filter(endpoint ->
                        endpoint.accepts(method) && endpoint.match(path).isPresent())
                .findFirst();
    }

    private RequestFailure noEndpoint(String path) {
        String allowed = endpoints.stream()
                .filter(endpoint -> endpoint.match(path).isPresent())
                .map(Endpoint::method)
                .collect(joining(", "));
        return allowed.isEmpty()
                ? ErrorCode.NO_SUCH_PATH.because("There is no such path. GET /v1 lists them all.")
                : ErrorCode.METHOD_NOT_ALLOWED.because("Use " + allowed + ".").with("Allow", allowed);
    }
}
