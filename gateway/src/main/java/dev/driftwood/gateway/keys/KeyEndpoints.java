package dev.driftwood.gateway.keys;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.wire.StoredKey;
import dev.driftwood.invocation.function.Grants;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** For the owner alone. A key's secret is in the reply that makes it, and in no other. */
public record KeyEndpoints(AccessKeys keys, Credentials owner) {
    private static final int MAX_REQUEST_BYTES = 4096;

    record NewKey(
            @JsonSetter(nulls = Nulls.AS_EMPTY) String name,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
            List<String> read,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
            List<String> write,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
            List<String> invoke,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
            List<String> deploy,

            boolean monitor,
            boolean readVersions,
            boolean deleteVersions) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("create_key", "POST", "/v1/keys", this::create).accepting(AcceptedInputs.NONE.withBody()),
                Endpoint.of("list_keys", "GET", "/v1/keys", _ -> Json.response(200, Map.of("keys", keys.list())))
                        .oneAtATime(),
                Endpoint.of("revoke_key", "DELETE", "/v1/keys/{access_key}", call -> revoke(call.variable())));
    }

    private Response create(Endpoint.Call call) throws IOException {
        NewKey wanted = Json.parse(call.request().readBody(MAX_REQUEST_BYTES), NewKey.class);
        Grants grants = Permissions.parseGrants(wanted.read(), wanted.write());
        Permissions.checkFunctionNames(wanted.invoke());
        Permissions.checkNamePrefixes(wanted.deploy());
        Credentials credentials = owner.deriveNew();
        keys.create(
                credentials.accessKey(),
                StoredKey.newBuilder()
                        .setName(wanted.name())
                        .addAllRead(grants.read())
                        .addAllWrite(grants.write())
                        .addAllInvoke(wanted.invoke())
                        .addAllDeploy(wanted.deploy())
                        .setMonitor(wanted.monitor())
                        .setReadVersions(wanted.readVersions())
                        .setDeleteVersions(wanted.deleteVersions())
                        .build());
        return Json.response(201, credentials).with("Cache-Control", "no-store");
    }

    private Response revoke(String accessKey) throws RequestFailure {
        if (!Credentials.isDerivedAccessKey(accessKey) || !keys.revoke(accessKey)) {
            throw ErrorCode.UNKNOWN_KEY.because("No key that can be revoked has this access key.");
        }
        return Json.response(200, Map.of("revoked", accessKey));
    }
}
