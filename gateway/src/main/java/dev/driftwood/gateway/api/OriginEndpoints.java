package dev.driftwood.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.s3.S3OriginClient;
import dev.driftwood.invocation.outside.HttpUrl;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.wire.CopyPass;
import dev.driftwood.store.wire.CopyProgress;
import dev.driftwood.store.wire.OriginRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Has a bucket follow an origin, and shows how far the copy has got. No reply repeats anything of a body that may be a secret. */
public record OriginEndpoints(ObjectStore store, S3OriginClient client, Credentials owner) {

    private static final int MAX_BODY_BYTES = 4096;
    private static final String FORGET_DELETES = "forget_deletes";
    private static final Set<String> FIELDS = Set.of(
            "endpoint",
            "bucket",
            "region",
            "access_key",
            "secret_key",
            "copy_rest",
            "bytes_per_second",
            "fire_triggers");

    enum State {
        FOLLOWING,
        COPYING,
        DONE
    }

    /** The counts are those of the last whole pass, or of the first so far. */
    record Status(
            State state,
            String endpoint,
            String bucket,
            String region,
            boolean copyRest,
            @Nullable Long bytesPerSecond,
            boolean fireTriggers,
            int passes,
            long listedInThisPass,
            long objects,
            long copied,
            long copiedBytes,
            long changedHere,
            long failed,
            List<Failure> failures,
            @Nullable String stalled) {}

    record Failure(String key, String reason) {}

    public List<Endpoint> endpoints() {
        String one = "/v1/origins/{bucket}";
        return List.of(
                Endpoint.of("put_origin", "PUT", one, this::put).accepting(AcceptedInputs.NONE.withBody()),
                Endpoint.of("find_origin", "GET", one, this::find),
                Endpoint.of("delete_origin", "DELETE", one, this::delete)
                        .accepting(AcceptedInputs.NONE.withParameters(FORGET_DELETES)));
    }

    /** For work that goes through a bucket's shards, and would pass over what is only at its origin. */
    static void requireNoOrigin(ObjectStore store, String bucket) throws RequestFailure {
        if (store.origins().settings().followed(bucket, Api.deadline()).isPresent()) {
            throw ErrorCode.BUCKET_HAS_ORIGIN.because("Not all objects of '" + bucket
                    + "' have been copied from its origin. Wait until copy_rest is done.");
        }
    }

    private Response put(Endpoint.Call call) throws IOException {
        String bucket = ObjectName.checkBucket(call.variable());
        OriginRecord origin = parse(call.request().readBody(MAX_BODY_BYTES), bucket);
        if (!store.bucketExists(bucket, Api.deadline())) {
            throw BucketEndpoints.noSuchBucket(call);
        }
        try {
            var _ = client.list(origin, new Listing.Request(bucket, "", "", "", 1), Api.deadline());
            OriginRecord saved = store.origins()
                    .settings()
                    .set(bucket, origin, Api.deadlineOfASweep())
                    .orElseThrow(() -> BucketEndpoints.noSuchBucket(call));
            // Whoever asks for the rest takes "done" to cover all that the origin has by now.
            if (saved.getIsRemoved()
                    || (origin.getCopiesRest()
                            && saved.getIsDone()
                            && !store.origins().isAsItWasCopied(bucket, saved, origin, Api.transferDeadline()))) {
                throw ErrorCode.PRECONDITION_FAILED.because(
                        "The copy from this origin ended before this request, and the origin may have changed since."
                                + " Nothing more is copied. To copy what it has now, run 'origin remove --forget-deletes'"
                                + " and follow it again, which brings back the keys that were deleted here.");
            }
        } catch (OriginFailure failure) {
            throw (failure.mayPass() ? ErrorCode.ORIGIN_UNAVAILABLE : ErrorCode.INVALID_ARGUMENT)
                    .because("The origin cannot be listed: " + failure.getMessage() + ".");
        }
        return status(bucket);
    }

    private Response find(Endpoint.Call call) throws RequestFailure {
        return status(ObjectName.checkBucket(call.variable()));
    }

    private Response status(String bucket) throws RequestFailure {
        OriginRecord origin = store.origins()
                .settings()
                .describe(bucket, Api.transferDeadline())
                .orElseThrow(() -> ErrorCode.NO_SUCH_ORIGIN.because("No bucket named '" + bucket + "' has an origin."));
        CopyProgress progress = store.origins().progressOf(bucket, origin, Api.deadline());
        CopyPass pass = progress.hasLast() ? progress.getLast() : progress.getCurrent();
        return Json.response(
                200,
                new Status(
                        origin.getIsDone() ? State.DONE : origin.getCopiesRest() ? State.COPYING : State.FOLLOWING,
                        origin.getEndpoint(),
                        origin.getBucket(),
                        origin.getRegion(),
                        origin.getCopiesRest(),
                        origin.getBytesPerSecond() == 0 ? null : origin.getBytesPerSecond(),
                        origin.getFiresTriggers(),
                        progress.getPassesEnded(),
                        progress.getCurrent().getListed(),
                        pass.getListed(),
                        pass.getCopied(),
                        pass.getCopiedBytes(),
                        pass.getChangedHere(),
                        pass.getFailed(),
                        pass.getFailuresList().stream()
                                .map(failure -> new Failure(failure.getKey(), failure.getReason()))
                                .toList(),
                        progress.getError().isEmpty() ? null : progress.getError()));
    }

    private Response delete(Endpoint.Call call) throws RequestFailure {
        String bucket = ObjectName.checkBucket(call.variable());
        BucketOrigins settings = store.origins().settings();
        boolean exists =
                switch (call.request().target().parameter(FORGET_DELETES).orElse("false")) {
                    case "false" -> settings.remove(bucket, Api.deadlineOfASweep());
                    case "true" -> settings.forget(bucket, Api.deadlineOfASweep());
                    default -> throw ErrorCode.INVALID_ARGUMENT.because("'" + FORGET_DELETES + "' is true or false.");
                };
        if (!exists) {
            throw BucketEndpoints.noSuchBucket(call);
        }
        return Response.empty(204);
    }

    private OriginRecord parse(byte[] body, String follower) throws RequestFailure {
        JsonNode json = treeOf(body);
        if (!json.isObject() || !json.propertyStream().map(Map.Entry::getKey).allMatch(FIELDS::contains)) {
            throw ErrorCode.INVALID_ARGUMENT.because("The body is an object with no other fields than "
                    + String.join(", ", FIELDS.stream().sorted().toList()) + ".");
        }
        JsonNode rate = json.path("bytes_per_second");
        if (json.hasNonNull("bytes_per_second")
                && !(rate.isIntegralNumber() && rate.canConvertToLong() && rate.asLong() > 0)) {
            throw ErrorCode.INVALID_ARGUMENT.because("'bytes_per_second' is a whole number above 0.");
        }
        OriginRecord.Builder origin = OriginRecord.newBuilder()
                .setEndpoint(endpointOf(json))
                .setBucket(text(json, "bucket", "\\w[\\w.-]{0,254}", "a bucket's name"))
                .setRegion(
                        json.hasNonNull("region")
                                ? text(json, "region", "[\\w-]{1,64}", "a name such as eu-west-1")
                                : "us-east-1")
                .setAccessKey(text(json, "access_key", "[\\p{Graph}&&[^,]]{1,256}", "the origin's access key"))
                .setCopiesRest(flag(json, "copy_rest"))
                .setBytesPerSecond(rate.asLong())
                .setFiresTriggers(flag(json, "fire_triggers"));
        String secretKey = text(json, "secret_key", ".{1,256}", "the origin's secret key");
        // Each read would cause another.
        if (origin.getBucket().equals(follower) && owner.accepts(origin.getAccessKey(), secretKey)) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "These keys are this cluster's own, and a bucket cannot follow itself.");
        }
        return client.withSecretKey(origin.build(), secretKey);
    }

    private static JsonNode treeOf(byte[] body) throws RequestFailure {
        try {
            return Json.exactTree(body);
        } catch (RequestFailure _) {
            throw ErrorCode.MALFORMED_JSON.because("The body is not JSON, or has a field twice.");
        }
    }

    /** In the form that the Host header will have. */
    private static String endpointOf(JsonNode json) throws RequestFailure {
        HttpUrl url = HttpUrl.parse(json.path("endpoint").asText())
                .filter(HttpUrl::isOnlyAnOrigin)
                .orElseThrow(() -> ErrorCode.INVALID_ARGUMENT.because(
                        "'endpoint' must be an http or https URL without a path or a user."));
        return url.origin().replaceFirst("^(http:.*):80$|^(https:.*):443$", "$1$2");
    }

    private static String text(JsonNode json, String field, String pattern, String meaning) throws RequestFailure {
        if (!json.path(field).isTextual() || !json.get(field).asText().matches(pattern)) {
            throw ErrorCode.INVALID_ARGUMENT.because("'" + field + "' must be " + meaning + ".");
        }
        return json.get(field).asText();
    }

    private static boolean flag(JsonNode json, String field) throws RequestFailure {
        if (json.hasNonNull(field) && !json.get(field).isBoolean()) {
            throw ErrorCode.INVALID_ARGUMENT.because("'" + field + "' is true or false.");
        }
        return json.path(field).asBoolean();
    }
}
