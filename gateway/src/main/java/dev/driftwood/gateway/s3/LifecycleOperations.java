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
    /** It has no effect without transitions, but Terraform sends it, and waits until it reads it back. */
    static final String TRANSITION_MINIMUM = "x-amz-transition-default-minimum-object-size";

    private static final String FIXED = "all_storage_classes_128K";
    private static final String VARIES = "varies_by_storage_class";

    Response get(String bucket) throws RequestFailure {
        var setting = new BucketSetting<>(storage, BucketLifecycles.SETTING, LifecycleRules.parser());
        LifecycleRules rules = setting.require(bucket, ErrorCode.NO_SUCH_LIFECYCLE);
        return LifecycleDocument.describe(rules)
                .with(TRANSITION_MINIMUM, rules.getTransitionMinimumVaries() ? VARIES : FIXED);
    }

    Response put(String bucket, Request request) throws IOException {
        String minimum = request.header(TRANSITION_MINIMUM).orElse(FIXED);
        if (!minimum.equals(FIXED) && !minimum.equals(VARIES)) {
            throw ErrorCode.INVALID_ARGUMENT.because(TRANSITION_MINIMUM + " is " + FIXED + " or " + VARIES + ".");
        }
        LifecycleRules rules = LifecycleDocument.parse(request.readBody(BucketSetting.MAX_DOCUMENT_BYTES));
        set(
                bucket,
                Optional.of(rules.toBuilder()
                        .setTransitionMinimumVaries(minimum.equals(VARIES))
                        .build()));
        return Response.empty(200).with(TRANSITION_MINIMUM, minimum);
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
