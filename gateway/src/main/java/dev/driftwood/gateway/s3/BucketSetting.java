package dev.driftwood.gateway.s3;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.replication.Messages;
import dev.driftwood.store.BucketSettings;
import java.util.Optional;

/** One of the {@link BucketSettings}, with its type, as S3's operations put, get and delete it. */
record BucketSetting<T extends MessageLite>(S3StoreAdapter storage, String name, Parser<T> parser) {
    /** Of the document that a client sends. Every node keeps every bucket's settings in memory. */
    static final int MAX_DOCUMENT_BYTES = 20 * 1024;

    Optional<T> get(String bucket) {
        return (isLeased() ? settings().lastKnown(bucket, name) : settings().get(bucket, name, Api.deadline()))
                .map(bytes -> Messages.parse(parser, bytes));
    }

    /** Like {@link #get}, but a node that does not get a lease soon finds nothing, and does not fail. */
    Optional<T> getIfLeased(String bucket) {
        storage.store().catalog().renewIfQuick(Api.deadline());
        return isLeased()
                ? settings().lastKnown(bucket, name).map(bytes -> Messages.parse(parser, bytes))
                : Optional.empty();
    }

    boolean mayBeSet(String bucket) {
        return !isLeased() || settings().lastKnown(bucket, name).isPresent();
    }

    T require(String bucket, ErrorCode ifUnset) throws RequestFailure {
        storage.requireBucket(bucket, Api.deadline());
        return get(bucket).orElseThrow(() -> ifUnset.because("The bucket " + bucket + " has no " + name + " setting."));
    }

    void put(String bucket, T value) throws RequestFailure {
        set(bucket, Optional.of(value.toByteString()));
    }

    Response delete(String bucket) throws RequestFailure {
        set(bucket, Optional.empty());
        return Response.empty(204);
    }

    private void set(String bucket, Optional<ByteString> value) throws RequestFailure {
        if (!settings().set(bucket, name, value, Api.deadline())) {
            throw S3StoreAdapter.noSuchBucket(bucket);
        }
    }

    /**
     * A change of a setting waits for old leases, so a leased copy has them all. Asking about a bucket that it lacks would only
     * let a stranger tell by the delay which buckets exist.
     */
    private boolean isLeased() {
        return storage.store().catalog().leased().isPresent();
    }

    private BucketSettings settings() {
        return new BucketSettings(storage.store().catalog());
    }
}
