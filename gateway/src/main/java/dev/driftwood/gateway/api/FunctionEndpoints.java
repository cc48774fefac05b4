package dev.driftwood.gateway.api;

import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.prepare.StrippedModule;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.outside.AllowedHosts;
import dev.driftwood.gateway.outside.EnvironmentChange;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.invocation.function.Deployer;
import dev.driftwood.invocation.function.Deployment;
import dev.driftwood.invocation.function.DeploymentStage;
import dev.driftwood.invocation.function.EngineChoice;
import dev.driftwood.invocation.function.EngineStatus;
import dev.driftwood.invocation.function.FunctionSettings;
import dev.driftwood.invocation.function.FunctionVersion;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.function.GrantsExceededException;
import dev.driftwood.invocation.wire.Environment;
import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Deploys, lists, rolls back and deletes functions. A deployment's limits and grants are query parameters, named as its reply names them. */
public record FunctionEndpoints(Functions functions, AllowedHosts fetchHosts) {
    private static final long MOST_ADMITTED_BYTES = 4 << 20;

    private static final String MEMORY = "memory_bytes";
    private static final String CPU = "cpu_ms";
    private static final String OUTPUT = "output_bytes";
    private static final String WRITTEN = "written_bytes";
    private static final String EFFECTS = "effects";

    record Description(
            String name,
            long version,
            String sha256,
            String deployed,
            Map<String, Long> limits,
            Map<String, List<String>> grants,
            @Nullable List<String> fetch,
            @Nullable List<String> secrets,
            @Nullable Map<String, String> settings,
            EngineChoice engine,
            @Nullable String compileError,
            @Nullable String startUpError) {
        static Description of(FunctionVersion function) {
            return of(function, true);
        }

        static Description of(FunctionVersion function, boolean showsEnvironment) {
            Environment environment = function.environment();
            return new Description(
                    function.name(),
                    function.version(),
                    function.sha256(),
                    function.deployed().toString(),
                    byName(function.limits()),
                    new TreeMap<>(Map.of(
                            "read",
                            function.grants().read(),
                            "write",
                            function.grants().write())),
                    showsEnvironment ? environment.getOriginsList() : null,
                    showsEnvironment ? environment.getSecretsList() : null,
                    !showsEnvironment
                            ? null
                            : new TreeMap<>(environment.getSettingsList().stream()
                                    .collect(Collectors.toMap(
                                            Environment.Setting::getName, Environment.Setting::getValue))),
                    function.engine(),
                    function.compileError().orElse(null),
                    function.startUpError().orElse(null));
        }
    }

    record EngineDescription(
            String name, String engine, @Nullable String cannotCompile, int fallbackModules) {
        static EngineDescription of(EngineStatus node) {
            return new EngineDescription(
                    node.name(),
                    node.engine().name().toLowerCase(Locale.ROOT),
                    node.cannotCompile().orElse(null),
                    node.fallbackModules());
        }
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("deploy", "PUT", "/v1/functions/{name}", this::deploy)
                        .accepting(AcceptedInputs.NONE
                                .withParameters(
                                        MEMORY,
                                        CPU,
                                        OUTPUT,
                                        WRITTEN,
                                        EFFECTS,
                                        "read...",
                                        "write...",
                                        "fetch...",
                                        "secret...",
                                        "set...")
                                .withBody())
                        .openTo(Audience.DEPLOYERS),
                Endpoint.of("list_versions", "GET", "/v1/functions/{name}/versions", call -> versions(call.variable()))
                        .openTo(Audience.INVOKERS_AND_DEPLOYERS),
                Endpoint.of("rollback", "POST", "/v1/functions/{name}/rollback", this::rollBack)
                        .accepting(AcceptedInputs.NONE.withParameters("version"))
                        .openTo(Audience.DEPLOYERS),
                Endpoint.of("delete_function", "DELETE", "/v1/functions/{name}", this::delete)
                        .openTo(Audience.DEPLOYERS),
                Endpoint.of("find_function", "GET", "/v1/functions/{name}", call -> find(call.variable()))
                        .openTo(Audience.INVOKERS_AND_DEPLOYERS),
                Endpoint.of("engines", "GET", "/v1/engines", _ -> engines()).openTo(Audience.MONITORS),
                Endpoint.of("list_functions", "GET", "/v1/functions", call -> list(call.caller()))
                        .oneAtATime()
                        .openTo(Audience.MONITORS));
    }

    /** The deployment goes on whether or not its client stays to hear the end. */
    private Response deploy(Endpoint.Call call) throws IOException {
        Deployment deployment = begin(call);
        return DeploymentStream.isWantedBy(call.request())
                ? DeploymentStream.of(progress -> complete(deployment, progress))
                : Json.response(200, complete(deployment, _ -> {}));
    }

    /** The module goes to the disk as it arrives. What is admitted bounds how many do so at once. */
    private Deployment begin(Endpoint.Call call) throws IOException {
        UnaryOperator<FunctionSettings> change = changeIn(call);
        InputStream body = call.request().bodyOfAtMost(Functions.MAX_UPLOAD_BYTES);
        long length = call.request().length();
        try (var _ = call.admission().admit(length < 0 ? MOST_ADMITTED_BYTES : Math.min(length, MOST_ADMITTED_BYTES))) {
            return functions.beginDeployment(call.variable(), StrippedModule.read(body), change, deployerOf(call));
        } catch (GrantsExceededException e) {
            throw ErrorCode.ACCESS_DENIED.because(String.valueOf(e.getMessage()));
        } catch (InvalidModuleException e) {
            throw ErrorCode.INVALID_FUNCTION.because(String.valueOf(e.getMessage()));
        }
    }

    private static Deployer deployerOf(Endpoint.Call call) {
        return new Deployer(call.caller().grants(), call.caller().isOwner());
    }

    private static Description complete(Deployment deployment, Consumer<DeploymentStage> progress)
            throws RequestFailure {
        try {
            return Description.of(deployment.complete(progress));
        } catch (InvalidModuleException e) {
            throw ErrorCode.INVALID_FUNCTION.because(String.valueOf(e.getMessage()));
        } catch (Deployment.Overtaken e) {
            throw ErrorCode.DEPLOYMENT_OVERTAKEN.because(e.getMessage() + ".");
        }
    }

    private Response versions(String name) throws RequestFailure {
        List<FunctionVersion> versions = functions.versions(name);
        if (versions.isEmpty()) {
            throw noSuchFunction(name);
        }
        return Json.response(
                200, Map.of("versions", versions.stream().map(Description::of).toList()));
    }

    private Response rollBack(Endpoint.Call call) throws RequestFailure {
        Optional<String> version = call.request().target().parameter("version");
        if (!version.orElse("0").matches("\\d{1,18}")) {
            throw ErrorCode.INVALID_ARGUMENT.because("'version' is the number of a version that is kept.");
        }
        String name = call.variable();
        if (functions.find(name).isEmpty()) {
            throw noSuchFunction(name);
        }
        try {
            FunctionVersion serving = functions
                    .rollBack(name, version.stream().mapToLong(Long::parseLong).findAny(), deployerOf(call))
                    .orElseThrow(() -> ErrorCode.VERSION_NOT_KEPT.because(
                            "'" + name + "' keeps no version " + version.orElse("from before the present one") + "."));
            return Json.response(200, Description.of(serving));
        } catch (GrantsExceededException e) {
            throw ErrorCode.ACCESS_DENIED.because(String.valueOf(e.getMessage()));
        } catch (Deployment.Overtaken e) {
            throw ErrorCode.DEPLOYMENT_OVERTAKEN.because(e.getMessage() + ".");
        }
    }

    private Response delete(Endpoint.Call call) throws RequestFailure {
        String name = call.variable();
        try {
            if (!functions.delete(name, deployerOf(call))) {
                throw noSuchFunction(name);
            }
        } catch (GrantsExceededException e) {
            throw ErrorCode.ACCESS_DENIED.because(String.valueOf(e.getMessage()));
        }
        return Json.response(200, Map.of("deleted", name));
    }

    private Response find(String name) throws RequestFailure {
        return Json.response(200, Description.of(functions.find(name).orElseThrow(() -> noSuchFunction(name))));
    }

    private static RequestFailure noSuchFunction(String name) {
        return ErrorCode.NO_SUCH_FUNCTION.because("No function is named '" + name + "'.");
    }

    private Response engines() {
        return Json.response(
                200,
                Map.of(
                        "nodes",
                        functions.engines().stream().map(EngineDescription::of).toList()));
    }

    /** A key that only monitors is not shown what a deployment was told. */
    private Response list(Caller caller) {
        return Json.response(
                200,
                Map.of(
                        "functions",
                        functions.list().stream()
                                .map(function -> Description.of(
                                        function,
                                        caller.grants().mayInvoke(function.name())
                                                || caller.permissions().mayDeploy(function.name())))
                                .toList()));
    }

    /** Each limit stays unless it is named. The grants stay unless one is named, and are then only what is named. */
    private UnaryOperator<FunctionSettings> changeIn(Endpoint.Call call) throws RequestFailure {
        RequestTarget query = call.request().target();
        Deployer deployer = deployerOf(call);
        String name = call.variable();
        Optional<Grants> grants = query.has("read") || query.has("write")
                ? Optional.of(Permissions.parseGrants(query.all("read"), query.all("write")))
                : Optional.empty();
        try {
            // Each limit has bounds of its own, so what fits the defaults fits any function.
            var _ = limitsIn(query, Limits.DEFAULT);
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw ErrorCode.INVALID_ARGUMENT.because("Bad limit: " + e.getMessage() + ".");
        }
        EnvironmentChange environment = EnvironmentChange.in(query, fetchHosts);
        return before -> new FunctionSettings(
                limitsIn(query, before.limits()),
                deployer.confine(name, grants.orElse(before.grants())),
                environment.applyTo(before.environment()));
    }

    private static Limits limitsIn(RequestTarget query, Limits before) {
        Map<String, Long> limits = byName(before);
        limits.replaceAll(
                (name, limit) -> query.parameter(name).map(Long::parseLong).orElse(limit));
        return new Limits(
                limits.getOrDefault(MEMORY, 0L),
                Duration.ofMillis(limits.getOrDefault(CPU, 0L)),
                Math.toIntExact(limits.getOrDefault(OUTPUT, 0L)),
                Math.toIntExact(limits.getOrDefault(WRITTEN, 0L)),
                Math.toIntExact(limits.getOrDefault(EFFECTS, 0L)));
    }

    private static Map<String, Long> byName(Limits limits) {
        var named = new LinkedHashMap<String, Long>();
        named.put(MEMORY, limits.memoryBytes());
        named.put(CPU, limits.cpu().toMillis());
        named.put(OUTPUT, (long) limits.outputBytes());
        named.put(WRITTEN, (long) limits.writtenBytes());
        named.put(EFFECTS, (long) limits.effects());
        return named;
    }
}
