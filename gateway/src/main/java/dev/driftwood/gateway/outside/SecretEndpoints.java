package dev.driftwood.gateway.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** For the owner alone. No reply holds a secret's value. */
public record SecretEndpoints(Secrets secrets) {
    private static final int MAX_VALUE_BYTES = 8 << 10;

    record Description(String name, String modified) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("put_secret", "PUT", "/v1/secrets/{name}", this::put)
                        .accepting(AcceptedInputs.NONE.withBody()),
                Endpoint.of("delete_secret", "DELETE", "/v1/secrets/{name}", call -> delete(call.variable())),
                Endpoint.of("list_secrets", "GET", "/v1/secrets", _ -> list()).oneAtATime());
    }

    /** An editor's byte order mark and a line's end are no part of the value, which goes into a header. */
    private Response put(Endpoint.Call call) throws IOException {
        String name = EnvironmentChange.checkName(call.variable());
        String value = new String(call.request().readBody(MAX_VALUE_BYTES), UTF_8)
                .replaceFirst("^\uFEFF", "")
                .strip();
        if (!value.matches("[ -~]+")) {
            throw ErrorCode.INVALID_ARGUMENT.because("A secret is one line of printable ASCII, sent as the body.");
        }
        secrets.put(name, value);
        return Json.response(200, Map.of("name", name));
    }

    private Response delete(String name) throws RequestFailure {
        if (!secrets.delete(EnvironmentChange.checkName(name))) {
            throw ErrorCode.NO_SUCH_SECRET.because("No secret is named '" + name + "'.");
        }
        return Json.response(200, Map.of("deleted", name));
    }

    private Response list() {
        return Json.response(
                200,
                Map.of(
                        "secrets",
                        secrets.list().stream()
                                .map(entry -> new Description(
                                        entry.name(), entry.modified().toString()))
                                .toList()));
    }
}
