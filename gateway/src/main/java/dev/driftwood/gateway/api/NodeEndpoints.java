package dev.driftwood.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.invocation.placement.PlacementPolicy;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What concerns this node alone, and asks no other.
 *
 * @param scrape the node's meters, in Prometheus's text format
 * @param usePlacement changes the rule while the node runs, so that rules can be compared on a cluster that stays warm
 */
public record NodeEndpoints(
        Supplier<Readiness> readiness, Supplier<String> scrape, Consumer<PlacementPolicy> usePlacement) {
    private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";
    private static final int MAX_RULE_BYTES = 64;
    private static final List<String> RULES = Arrays.stream(PlacementPolicy.values())
            .map(policy -> policy.name().toLowerCase(Locale.ROOT))
            .toList();

    record NotReady(boolean ready, String reason, String message) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("health", "GET", "/v1/health", _ -> health()).openTo(Audience.ANYBODY),
                Endpoint.of("metrics", "GET", "/metrics", _ -> metrics()).openTo(Audience.MONITORS),
                Endpoint.of("use_placement", "PUT", "/v1/node/placement", this::changePlacement)
                        .accepting(AcceptedInputs.NONE.withBody()));
    }

    private Response health() {
        Readiness now = readiness.get();
        return now == Readiness.READY
                ? Json.response(200, Map.of("ready", true))
                : Json.response(503, new NotReady(false, now.name().toLowerCase(Locale.ROOT), now.message()));
    }

    private Response metrics() {
        return Response.of(200, PROMETHEUS_TEXT, scrape.get().getBytes(UTF_8));
    }

    private Response changePlacement(Endpoint.Call call) throws IOException {
        String rule = new String(call.request().readBody(MAX_RULE_BYTES), UTF_8).strip();
        if (!RULES.contains(rule)) {
            throw ErrorCode.INVALID_ARGUMENT.because("The body must be one of " + RULES + ".");
        }
        usePlacement.accept(PlacementPolicy.valueOf(rule.toUpperCase(Locale.ROOT)));
        return Json.response(200, Map.of("placement", rule));
    }
}
