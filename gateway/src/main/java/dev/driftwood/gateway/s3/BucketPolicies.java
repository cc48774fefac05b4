package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.wire.PublicAccess;
import java.io.IOException;

/** What anybody may do with a bucket, with or without a key. That is never more than reading. */
final class BucketPolicies {
    private final BucketSetting<PublicAccess> setting;

    BucketPolicies(S3StoreAdapter storage) {
        setting = new BucketSetting<>(storage, "policy", PublicAccess.parser());
    }

    boolean allowsAnybody(S3Operation operation, S3Resource resource) {
        return switch (operation) {
            case GET_OBJECT, HEAD_OBJECT ->
                accessTo(resource).getReadableList().stream().anyMatch(keys -> Wildcards.match(keys, resource.key()));
            case LIST_OBJECTS, LIST_OBJECTS_V2, HEAD_BUCKET ->
                accessTo(resource).getIsListable();
            case GET_BUCKET_LOCATION -> accessTo(resource).getIsLocatable();
            default -> false;
        };
    }

    boolean hasPolicy(String bucket) {
        return setting.get(bucket).isPresent();
    }

    Response put(String bucket, Request request) throws IOException {
        setting.put(bucket, PolicyDocument.parse(bucket, request.readBody(BucketSetting.MAX_DOCUMENT_BYTES)));
        return Response.empty(204);
    }

    Response get(String bucket) throws RequestFailure {
        String policy = setting.require(bucket, ErrorCode.NO_SUCH_BUCKET_POLICY).getPolicy();
        return Response.of(200, "application/json", policy.getBytes(UTF_8));
    }

    Response delete(String bucket) throws RequestFailure {
        return setting.delete(bucket);
    }

    private PublicAccess accessTo(S3Resource resource) {
        return setting.get(resource.bucket()).orElse(PublicAccess.getDefaultInstance());
    }
}
