package dev.driftwood.gateway.s3;

import com.google.protobuf.StringValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.io.IOException;
import java.util.OptionalLong;

/** Reads and changes {@link Tags}. As in S3, changing an object's makes no new version, and so fires no trigger. */
final class TagOperations {
    private final S3StoreAdapter storage;
    private final BucketSetting<StringValue> ofBuckets;

    TagOperations(S3StoreAdapter storage) {
        this.storage = storage;
        this.ofBuckets = new BucketSetting<>(storage, "tags", StringValue.parser());
    }

    static Response get(ObjectVersion object) throws RequestFailure {
        return VersionIds.name(
                Tags.of(object.metadata()).toResponse(), object.place().id());
    }

    Response put(ObjectName name, Request request, Caller caller) throws IOException {
        return VersionIds.name(Response.empty(200), set(name, read(request, Tags.MAX_ON_AN_OBJECT), request, caller));
    }

    Response delete(ObjectName name, Request request, Caller caller) throws RequestFailure {
        return VersionIds.name(Response.empty(204), set(name, "", request, caller));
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

    /** Returns the version's id. */
    private long set(ObjectName name, String tags, Request request, Caller caller) throws RequestFailure {
        Deadline deadline = Api.deadline();
        var versions = new VersioningOperations(storage);
        OptionalLong id = versions.inBucket(name, VersionIds.in(request), deadline);
        if (id.isPresent()) {
            var _ = versions.open(name, id, caller, deadline);
        }
        return S3StoreAdapter.written(
                        name,
                        storage.store().write(new Mutation.SetAttribute(name, Tags.ATTRIBUTE, tags, id), deadline))
                .versionId();
    }
}
