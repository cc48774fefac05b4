package dev.driftwood.gateway.render;

import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.RenditionUrl;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.wire.StoredPreset;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.object.ObjectName;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps presets in the catalog, and serves their renditions. Only the owner makes one, since it can publish objects. Nothing
 * in a request's query reaches the function.
 */
public record PresetEndpoints(RenditionEndpoints renditions, Functions functions, ObjectStore store) {
    public static final String PREFIX = "/v1/presets/";

    private static final CatalogSection<StoredPreset> PRESETS = new CatalogSection<>("presets", StoredPreset.parser());

    /** Every node keeps every preset in memory. */
    private static final int MAX_BODY_BYTES = 8 << 10;

    public List<Endpoint> endpoints() {
        String one = PREFIX + "{name}";
        return List.of(
                RenditionEndpoints.serving("render_preset", one + "/{source}", this::serve)
                        .openTo(Audience.ANYBODY),
                Endpoint.of("put_preset", "PUT", one, this::put).accepting(AcceptedInputs.NONE.withBody()),
                Endpoint.of(
                        "find_preset",
                        "GET",
                        one,
                        call -> Json.response(200, named(call.variable()).describe())),
                Endpoint.of("delete_preset", "DELETE", one, this::delete),
                Endpoint.of("list_presets", "GET", "/v1/presets", _ -> list()).oneAtATime());
    }

    private Response serve(Endpoint.Call call) throws IOException {
        String[] parts = call.variable().split("/", 2);
        Preset preset = named(parts[0]);
        Request request = call.request();
        Duration maxAge = preset.maxAge().orElse(renditions.maxAge());
        if (preset.stored().getIsPublic()) {
            return render(request, Caller.stranger(preset.grants()), preset, parts[1])
                    .with("Cache-Control", renditions.cacheControl(maxAge, Optional.empty()));
        }
        if (!request.target().has("signature") && Authenticator.isSignedBySender(request)) {
            return render(
                            request,
                            renditions.authenticator().authenticate(request).caller(),
                            preset,
                            parts[1])
                    .with("Cache-Control", "private, max-age=" + maxAge.toSeconds());
        }
        var signed = renditions.authenticator().bySignedUrl(request);
        return render(request, signed.caller(), preset, parts[1])
                .with(
                        "Cache-Control",
                        renditions.cacheControl(
                                maxAge, RenditionUrl.expiryOf(signed.request().target())));
    }

    private Response render(Request request, Caller caller, Preset preset, String source) throws RequestFailure {
        String function = preset.stored().getFunction();
        if (!source.startsWith(preset.stored().getPrefix())) {
            throw ErrorCode.ACCESS_DENIED.because("The preset " + preset.name() + " does not cover " + source + ".");
        }
        if (!preset.stored().getIsPublic()) {
            caller.requireInvoke(function);
            caller.requireRead(source);
        }
        return renditions.respond(
                request, caller.within(preset.grants()), function, ObjectName.parse(source), preset.options());
    }

    private Response put(Endpoint.Call call) throws IOException {
        Preset preset = Preset.parse(call.variable(), call.request().readBody(MAX_BODY_BYTES));
        for (String prefix : preset.grants().read()) {
            String bucket = prefix.split("/", 2)[0];
            if (!store.bucketExists(bucket, Api.deadline())) {
                throw ErrorCode.INVALID_ARGUMENT.because("No bucket is named '" + bucket + "'; make it first.");
            }
        }
        String function = preset.stored().getFunction();
        if (functions.resolve(function).isEmpty()) {
            throw ErrorCode.INVALID_ARGUMENT.because("No function is named '" + function + "'; deploy it first.");
        }
        store.catalog().change(Api.deadline(), transaction -> transaction.put(PRESETS, preset.name(), preset.stored()));
        // Even for a new name: it may have been deleted a moment ago, and other nodes still serve it.
        store.catalog().awaitOldLeases();
        return Json.response(200, preset.describe());
    }

    private Response delete(Endpoint.Call call) throws RequestFailure {
        if (!store.catalog().remove(PRESETS, call.variable(), Api.deadline())) {
            throw noSuchPreset(call.variable());
        }
        return Json.response(200, Map.of("deleted", call.variable()));
    }

    private Response list() {
        var presets = store.catalog().latest(Api.deadline()).list(PRESETS).stream()
                .map(entry -> new Preset(entry.name(), entry.value()).describe());
        return Json.response(200, Map.of("presets", presets.toList()));
    }

    private Preset named(String name) throws RequestFailure {
        var entry = store.catalog().get(PRESETS, name, Api.deadline()).orElseThrow(() -> noSuchPreset(name));
        return new Preset(name, entry.value());
    }

    private static RequestFailure noSuchPreset(String name) {
        return ErrorCode.NO_SUCH_PRESET.because("No preset is named '" + name + "'.");
    }
}
