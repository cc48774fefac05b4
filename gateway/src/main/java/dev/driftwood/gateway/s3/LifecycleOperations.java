package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.BucketLifecycles;
import dev.driftwood.store.wire.LifecycleRules;
import java.io.IOException;
import java.util.Optional;

/** Puts, gets and deletes a bucket's lifecycle configuration. The store applies it. */
record LifecycleOperations(S3StoreAdapter storage) {
    Response get(String bucket) throws RequestFailure {
        var setting = new BucketSetting<>(storage, BucketLifecycles.SETTING, LifecycleRules.parser());
        return LifecycleDocument.describe(setting.require(bucket, ErrorCode.NO_SUCH_LIFECYCLE));
    }

    Response put(String bucket, Request request) throws IOException {
        set(bucket, Optional.of(LifecycleDocument.parse(request.readBody(BucketSetting.MAX_DOCUMENT_BYTES))));
        return Response.empty(200);
    }

    Response delete(String bucket) throws RequestFailure {
        set(bucket, Optional.empty());
        return Response.empty(204);
    }

    private void set(String bucket, Optional<LifecycleRules> rules) throws RequestFailure {
        if (!storage.store().setLifecycle(bucket, rules, Api.deadline())) {
            throw S3StoreAdapter.noSuchBucket(bucket);
        }
    }
}
