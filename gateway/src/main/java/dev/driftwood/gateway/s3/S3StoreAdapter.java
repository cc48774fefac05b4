package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.BodyDigest;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartCompletion;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Versioning;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The store as S3 operations use it: memory is admitted first, and whatever is not success becomes S3's error. Requests that
 * wait for a shard that is down must not keep that memory from those that do not need it.
 *
 * @param acrossShards a part of {@code admission}, for requests that hold memory while they wait for any number of shards
 * @param mayAnswer false while a key's shard is known to be down. It never blocks
 */
record S3StoreAdapter(
        ObjectStore store, RequestAdmission admission, RequestAdmission acrossShards, Predicate<KeyHash> mayAnswer) {
    static final long MAX_OBJECT_BYTES = 5L << 30;

    private static final int DIGESTED_AT_ONCE_BYTES = 256 << 10;

    /** A body of this size takes less memory than its connection does. */
    private static final int SMALL_BODY_BYTES = 8 << 10;

    /** A write whose shard has returned at the last moment would otherwise be sent only to end in doubt. */
    private static final Duration LEAST_TO_WRITE = Duration.ofSeconds(2);

    S3StoreAdapter(ObjectStore store, RequestAdmission admission, Predicate<KeyHash> mayAnswer) {
        this(store, admission, admission.half("http_across_shards"), mayAnswer);
    }

    Bucket requireBucket(String bucket, Deadline deadline) throws RequestFailure {
        return store.bucket(bucket, deadline).orElseThrow(() -> noSuchBucket(bucket));
    }

    ObjectVersion open(ObjectName name, Deadline deadline) throws RequestFailure {
        Optional<ObjectVersion> found = store.open(name, deadline);
        if (found.isEmpty()) {
            throw store.bucketExists(name.bucket(), deadline) ? absent(name, deadline) : noSuchBucket(name.bucket());
        }
        return found.get();
    }

    private RequestFailure absent(ObjectName name, Deadline deadline) {
        if (store.versioning().lastKnown(name.bucket()) == Versioning.UNVERSIONED) {
            return noSuchKey(name);
        }
        return store.versioning().before(name, Long.MAX_VALUE, 1, deadline).stream()
                .filter(newest -> newest.place().isDeleteMarker())
                .map(marker -> VersioningOperations.describeMarker(noSuchKey(name), marker))
                .findAny()
                .orElseGet(() -> noSuchKey(name));
    }

    /** Streams a request's body into a new version. */
    WriteResult.Written upload(
            ObjectName name, Request request, Metadata metadata, Condition condition, Deadline deadline)
            throws IOException {
        return upload(
                new PutRequest(name, metadata, condition, () -> ObjectChecksum.attributeOf(request)),
                request,
                deadline);
    }

    WriteResult.Written upload(PutRequest put, Request request, Deadline deadline) throws IOException {
        ObjectName name = put.name();
        // Such a request has no body, though its sender may well have meant one.
        if (request.length() == 0
                && !request.headers().contains("Content-Length")
                && !request.headers().contains("Transfer-Encoding")) {
            throw ErrorCode.MISSING_CONTENT_LENGTH.because(
                    "An upload needs a Content-Length, which may be 0, or chunks.");
        }
        requireAtMostOneObject(request.length());
        long buffered = request.length() < 0 ? HttpExchange.BODY_BUFFER_BYTES : request.length();
        if (buffered > SMALL_BODY_BYTES) {
            awaitShardOf(name, deadline);
        }
        try (var _ = admission.admit(Math.min(buffered, HttpExchange.BODY_BUFFER_BYTES))) {
            var body = Channels.newChannel(request.body());
            return written(name, stream(put, body, request.length(), request.clientsClock(), deadline));
        }
    }

    /** Streams stored bytes into a new version. */
    WriteResult copy(PutRequest put, ObjectSlice source, Deadline deadline) throws IOException {
        requireAtMostOneObject(source.length());
        awaitShardOf(put.name(), deadline);
        try (var _ = admission.admit(SliceChannel.BUFFER_BYTES);
                var body = new SliceChannel(store, List.of(source), Deadline.after(leftToWrite(deadline)))) {
            return stream(put, body, source.length(), System::nanoTime, deadline);
        }
    }

    /** @param length negative if it is not known */
    private WriteResult stream(
            PutRequest put, ReadableByteChannel body, long length, LongSupplier sendersClock, Deadline deadline)
            throws IOException {
        try {
            return store.put(put, body, sendersClock, Api.PATIENCE, leftToWrite(deadline));
        } catch (StoreException.DiskFull full) {
            // The disks make room for a small one unasked.
            if (length > HttpExchange.BODY_BUFFER_BYTES) {
                store.askForRoom(put.name(), length);
            }
            throw full;
        }
    }

    WriteResult.Written complete(MultipartCompletion completion, Deadline deadline) throws RequestFailure {
        requireAtMostOneObject(
                completion.parts().stream().mapToLong(ObjectVersion::size).sum());
        return written(
                completion.put().name(), store.completeMultipart(completion, Deadline.after(leftToWrite(deadline))));
    }

    /** Reads stored bytes to find their digest. */
    byte[] digest(BodyDigest kind, List<ObjectSlice> slices, Deadline deadline) throws RequestFailure {
        MessageDigest digest = kind.start();
        try (var _ = admission.admit(SliceChannel.BUFFER_BYTES);
                var bytes = new SliceChannel(store, slices, deadline)) {
            ByteBuffer buffer = ByteBuffer.allocate(DIGESTED_AT_ONCE_BYTES);
            while (bytes.read(buffer.clear()) > 0) {
                digest.update(buffer.flip());
            }
        }
        return digest.digest();
    }

    /** A look-up waits as long as the write would, but without its buffers, which a node has for only some dozens. */
    private void awaitShardOf(ObjectName name, Deadline deadline) {
        if (!mayAnswer.test(name.hash())) {
            var _ = store.open(name, deadline);
        }
    }

    private static Duration leftToWrite(Deadline deadline) {
        Duration left = deadline.remaining();
        return left.compareTo(LEAST_TO_WRITE) > 0 ? left : LEAST_TO_WRITE;
    }

    static WriteResult.Written written(ObjectName name, WriteResult result) throws RequestFailure {
        return switch (result) {
            case WriteResult.Written written -> written;
            case WriteResult.ConditionFailed(boolean keyExists) ->
                throw keyExists ? Preconditions.failed() : noSuchKey(name);
            case WriteResult.Rejected(WriteResult.Reason reason) ->
                throw switch (reason) {
                    case NO_SUCH_BUCKET -> noSuchBucket(name.bucket());
                    case TOO_LARGE -> tooLarge();
                    case OBJECT_DELETED -> noSuchKey(name);
                    case OVERTAKEN -> Preconditions.failed();
                };
            case WriteResult.Barred _ -> throw MultipartStaging.noSuchUpload();
            case WriteResult.Forgotten _ ->
                throw new IllegalStateException("a client's write to " + name + " ended as " + result);
        };
    }

    static RequestFailure noSuchBucket(String bucket) {
        return ErrorCode.NO_SUCH_BUCKET.because("The bucket " + bucket + " does not exist.");
    }

    private static RequestFailure noSuchKey(ObjectName name) {
        return ErrorCode.NO_SUCH_KEY.because("The object " + name + " does not exist.");
    }

    private static void requireAtMostOneObject(long bytes) throws RequestFailure {
        if (bytes > MAX_OBJECT_BYTES) {
            throw tooLarge();
        }
    }

    private static RequestFailure tooLarge() {
        return ErrorCode.ENTITY_TOO_LARGE.because("An object may have at most " + MAX_OBJECT_BYTES + " bytes.");
    }
}
