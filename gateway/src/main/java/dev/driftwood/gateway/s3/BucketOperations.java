package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Bucket;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Creates, finds and deletes buckets. */
final class BucketOperations {
    /** These paths are the node's own. */
    private static final Set<String> RESERVED = Set.of("console", "metrics");

    /** The SDKs name their region here unasked. A cluster is one region, which answers to any name. */
    private static final XmlRequest.Schema CONFIGURATION =
            new XmlRequest.Schema("CreateBucketConfiguration", Set.of("LocationConstraint"));

    private static final int MAX_CONFIGURATION_BYTES = 4096;

    private final S3StoreAdapter storage;

    BucketOperations(S3StoreAdapter storage) {
        this.storage = storage;
    }

    /** The token for the next page is the name of this page's last bucket. */
    Response list(RequestTarget target, Caller caller) throws RequestFailure {
        String prefix = target.parameter("prefix").orElse("");
        String after = target.parameter("continuation-token").orElse("");
        Optional<String> limit = target.parameter("max-buckets");
        if (!limit.orElse("1").matches("[1-9]\\d{0,3}|10000") || !after.matches("[a-z0-9.-]*")) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "max-buckets is 1 to 10000, and continuation-token comes from the page before.");
        }
        List<Bucket> remaining = storage.store().buckets(Api.deadline()).stream()
                .filter(bucket ->
                        bucket.name().startsWith(prefix) && bucket.name().compareTo(after) > 0)
                .filter(bucket -> caller.grants().reaches(bucket.name()))
                .sorted(Comparator.comparing(Bucket::name))
                .toList();
        int count = Math.min(remaining.size(), limit.map(Integer::parseInt).orElse(Integer.MAX_VALUE));
        var document = XmlDocument.of("ListAllMyBucketsResult");
        document.addOwner().begin("Buckets");
        for (Bucket bucket : remaining.subList(0, count)) {
            document.begin("Bucket")
                    .add("Name", bucket.name())
                    .add("CreationDate", bucket.created())
                    .end();
        }
        document.end();
        if (count < remaining.size()) {
            document.add("ContinuationToken", remaining.get(count - 1).name());
        }
        return (prefix.isEmpty() ? document : document.repeat("Prefix", prefix)).toResponse();
    }

    /**
     * Creating a bucket again succeeds, as it does in S3's first region, so a client can safely retry. It does so for any
     * key too, because some clients create a bucket before every upload.
     */
    Response create(String bucket, Request request, Caller caller) throws IOException {
        // Any other body is probably an object whose sender believes that the bucket has been named elsewhere.
        if (request.length() > MAX_CONFIGURATION_BYTES) {
            throw XmlRequest.malformed("the path names a bucket, and this is too large to be its configuration");
        }
        byte[] configuration = request.readBody(MAX_CONFIGURATION_BYTES);
        if (configuration.length > 0) {
            XmlRequest.parse(configuration, CONFIGURATION);
        }
        if (RESERVED.contains(bucket)) {
            throw ErrorCode.INVALID_BUCKET_NAME.because("The path /" + bucket + " is taken. Choose another name.");
        }
        if (caller.isOwner()) {
            storage.store().createBucket(bucket, Api.deadline());
        } else if (!storage.store().bucketExists(bucket, Api.deadline())) {
            caller.requireOwner();
        }
        return Response.empty(200).with("Location", "/" + bucket);
    }

    Response head(String bucket) throws RequestFailure {
        storage.requireBucket(bucket, Api.deadline());
        return Response.empty(200);
    }

    Response fixedProperty(String bucket, RequestTarget query) throws RequestFailure {
        storage.requireBucket(bucket, Api.deadline());
        return FixedBucketProperties.answer(query);
    }

    Response delete(String bucket) throws RequestFailure {
        return switch (storage.store().deleteBucket(bucket, Api.deadline())) {
            case REMOVED -> Response.empty(204);
            case NO_SUCH_BUCKET -> throw S3StoreAdapter.noSuchBucket(bucket);
            case NOT_EMPTY -> throw ErrorCode.BUCKET_NOT_EMPTY.because("Delete the bucket's objects first.");
        };
    }
}
