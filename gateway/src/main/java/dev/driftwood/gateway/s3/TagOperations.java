package dev.driftwood.gateway.s3;

import com.google.protobuf.StringValue;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import java.io.IOException;

/** Reads and changes {@link Tags}. As in S3, changing an object's makes no new version, and so fires no trigger. */
final class TagOperations {
    private final S3StoreAdapter storage;
    private final BucketSetting<StringValue> ofBuckets;

    TagOperations(S3StoreAdapter storage) {
        this.storage = storage;
        this.ofBuckets = new BucketSetting<>(storage, "tags", StringValue.parser());
    }

    Response get(ObjectName name) throws RequestFailure {
        return Tags.of(storage.open(name).metadata()).toResponse();
    }

    Response put(ObjectName name, Request request) throws IOException {
        set(name, read(request, Tags.MAX_ON_AN_OBJECT));
        return Response.empty(200);
    }

    Response delete(ObjectName name) throws RequestFailure {
        set(name, "");
        return Response.empty(204);
    }

    Response getOfBucket(String bucket) throws RequestFailure {
        return Tags.decode(ofBuckets.require(bucket, ErrorCode.NO_SUCH_TAG_SET).getValue())
                .toResponse();
    }

    Response putOnBucket(String bucket, Request request) throws IOException {
        ofBuckets.put(bucket, StringValue.of(read(request, Tags.MAX_ON_A_BUCKET)));
        return Response.empty(204);
    }

    Response deleteFromBucket(String bucket) throws RequestFailure {
        return ofBuckets.delete(bucket);
    }

    private static String read(Request request, int most) throws IOException {
        return Tags.parse(request.readBody(BucketSetting.MAX_DOCUMENT_BYTES), most)
                .encode();
    }

    private void set(ObjectName name, String tags) throws RequestFailure {
        S3StoreAdapter.written(
                name, storage.store().write(new Mutation.SetAttribute(name, Tags.ATTRIBUTE, tags), Api.deadline()));
    }
}
