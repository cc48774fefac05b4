package dev.driftwood.gateway.s3;

import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.S3Parameters;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.BucketSettings;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.ObjectVersion;
import java.io.IOException;
import java.time.InstantSource;
import java.util.function.Predicate;

/** Sends each S3 request to its operation, and words errors as S3 does. */
public final class S3Api implements Api {
    private final RequestAdmission admission;
    private final BucketOperations buckets;
    private final ListOperations listings;
    private final GetOperations downloads;
    private final PutOperations writes;
    private final DeleteOperations deletes;
    private final MultipartUploads multipart;
    private final UploadListings uploadListings;
    private final CorsRules cors;
    private final BucketPolicies policies;
    private final FormUploads forms;
    private final TagOperations tags;
    private final LifecycleOperations lifecycles;
    private final VersioningOperations versions;
    private final S3StoreAdapter storage;

    /** @param mayAnswer false while a key's shard is known to be down */
    public S3Api(
            ObjectStore store,
            Predicate<KeyHash> mayAnswer,
            Authenticator authenticator,
            RequestAdmission admission,
            InstantSource clock) {
        this.storage = new S3StoreAdapter(store, admission, mayAnswer);
        var staging = new MultipartStaging(store, clock);
        this.admission = admission;
        this.buckets = new BucketOperations(storage);
        this.listings = new ListOperations(storage);
        this.downloads = new GetOperations(storage);
        this.writes = new PutOperations(storage);
        this.deletes = new DeleteOperations(storage);
        this.multipart = new MultipartUploads(storage, staging);
        this.uploadListings = new UploadListings(storage, staging);
        this.cors = new CorsRules(storage);
        this.policies = new BucketPolicies(storage);
        this.lifecycles = new LifecycleOperations(storage);
        this.versions = new VersioningOperations(storage);
        this.tags = new TagOperations(storage);
        this.forms = new FormUploads(storage, authenticator);
    }

    /** It asks nobody while this node has a lease on the catalog. */
    public boolean hasBucket(String name) {
        storage.store().catalog().renewIfQuick(Api.deadline());
        return new BucketSettings(storage.store().catalog()).isKnown(name);
    }

    public CorsRules cors() {
        return cors;
    }

    /** A stranger may read what a policy makes public, and may post a form, which carries its own signature. */
    @Override
    public boolean isOpenToAll(Request request) {
        return !Authenticator.offersCredentials(request) && (request.isRead() || isForm(request));
    }

    @Override
    public Route route(Request sent, Caller caller) throws IOException {
        boolean isStranger = caller.equals(Caller.NOBODY);
        S3Resource resource = isStranger
                ? strangersResource(sent)
                : S3Resource.of(sent.target().path());
        Request request =
                sent.isRead() && !resource.key().isEmpty() && !sent.target().has("uploadId")
                        ? sent.withHead(S3Parameters.withoutOthers(sent.target()), sent.headers())
                        : sent;
        S3Operation operation = S3Operation.of(request, resource);
        try {
            authorize(operation, resource, request, caller);
        } catch (RequestFailure denied) {
            if (!policies.allowsAnybody(operation, resource)) {
                throw isStranger ? Authenticator.credentialsNeeded() : denied;
            }
            // Otherwise anybody could have a public picture served as a download or a page, under any name.
            if (ObjectHeaders.hasOverrides(request.target())) {
                throw ErrorCode.INVALID_REQUEST.because(
                        "The response-* parameters need a key that may read the object.");
            }
        }
        return new Route(
                operation.label(),
                () -> admission.ifThereIsTime(
                        request.isRead() ? AdmissionFlow.OBJECT_READS : AdmissionFlow.OBJECT_WRITES,
                        ErrorCode.SLOW_DOWN,
                        () -> perform(operation, resource, request, caller)),
                KeepAliveReply.suits(operation, request, () -> versions.isEnabledIn(resource.bucket())));
    }

    /** A stranger learns nothing about a bucket that has no policy, not even that it exists. */
    private S3Resource strangersResource(Request request) throws RequestFailure {
        try {
            S3Resource resource = S3Resource.of(request.target().path());
            if (!resource.bucket().isEmpty()
                    && (isForm(request) ? resource.key().isEmpty() : policies.hasPolicy(resource.bucket()))) {
                return resource;
            }
        } catch (InvalidNameException _) {
            // As below.
        }
        throw Authenticator.credentialsNeeded();
    }

    private static boolean isForm(Request request) {
        return request.method().equals("POST") && request.target().parameters().isEmpty();
    }

    private static void authorize(S3Operation operation, S3Resource resource, Request request, Caller caller)
            throws RequestFailure {
        String name = resource.bucket() + "/" + resource.key();
        String listed =
                resource.bucket() + "/" + request.target().parameter("prefix").orElse("");
        switch (operation) {
            case LIST_BUCKETS, POST_OBJECT -> {}
            case DELETE_BUCKET,
                    PUT_BUCKET_VERSIONING,
                    PUT_BUCKET_LIFECYCLE,
                    DELETE_BUCKET_LIFECYCLE,
                    PUT_BUCKET_TAGGING,
                    DELETE_BUCKET_TAGGING,
                    PUT_BUCKET_CORS,
                    DELETE_BUCKET_CORS,
                    PUT_BUCKET_POLICY,
                    GET_BUCKET_POLICY,
                    DELETE_BUCKET_POLICY -> caller.requireOwner();
            case CREATE_BUCKET,
                    HEAD_BUCKET,
                    GET_BUCKET_LOCATION,
                    GET_BUCKET_VERSIONING,
                    GET_BUCKET_TAGGING,
                    GET_BUCKET_ACCELERATE,
                    GET_BUCKET_ACL,
                    GET_BUCKET_ENCRYPTION,
                    GET_BUCKET_LIFECYCLE,
                    GET_BUCKET_LOGGING,
                    GET_BUCKET_NOTIFICATION,
                    GET_BUCKET_OBJECT_LOCK,
                    GET_BUCKET_OWNERSHIP,
                    GET_BUCKET_PUBLIC_ACCESS_BLOCK,
                    GET_BUCKET_REPLICATION,
                    GET_BUCKET_REQUEST_PAYMENT,
                    GET_BUCKET_WEBSITE,
                    GET_BUCKET_CORS,
                    DELETE_OBJECTS -> caller.requireAnythingIn(resource.bucket());
            case LIST_OBJECTS, LIST_OBJECTS_V2, LIST_OBJECT_VERSIONS -> caller.requireRead(listed);
            case LIST_MULTIPART_UPLOADS -> caller.requireWrite(listed);
            case GET_OBJECT, HEAD_OBJECT, GET_OBJECT_TAGGING, GET_OBJECT_ACL, GET_OBJECT_ATTRIBUTES ->
                caller.requireRead(name);
            case COPY_OBJECT, UPLOAD_PART_COPY -> {
                caller.requireRead(CopySource.nameIn(request).toString());
                caller.requireWrite(name);
            }
            default -> caller.requireWrite(name);
        }
    }

    private Response perform(S3Operation operation, S3Resource resource, Request request, Caller caller)
            throws IOException {
        String bucket = resource.bucket();
        return switch (operation) {
            case LIST_BUCKETS -> buckets.list(request.target(), caller);
            case CREATE_BUCKET -> buckets.create(bucket, request, caller);
            case HEAD_BUCKET -> buckets.head(bucket);
            case DELETE_BUCKET -> buckets.delete(bucket);
            case GET_BUCKET_VERSIONING -> versions.get(bucket);
            case PUT_BUCKET_VERSIONING -> versions.put(bucket, request);
            case GET_BUCKET_LOCATION,
                    GET_BUCKET_ACCELERATE,
                    GET_BUCKET_ACL,
                    GET_BUCKET_ENCRYPTION,
                    GET_BUCKET_LOGGING,
                    GET_BUCKET_NOTIFICATION,
                    GET_BUCKET_OBJECT_LOCK,
                    GET_BUCKET_OWNERSHIP,
                    GET_BUCKET_PUBLIC_ACCESS_BLOCK,
                    GET_BUCKET_REPLICATION,
                    GET_BUCKET_REQUEST_PAYMENT,
                    GET_BUCKET_WEBSITE -> buckets.fixedProperty(bucket, request.target());
            case PUT_BUCKET_LIFECYCLE -> lifecycles.put(bucket, request);
            case GET_BUCKET_LIFECYCLE -> lifecycles.get(bucket);
            case DELETE_BUCKET_LIFECYCLE -> lifecycles.delete(bucket);
            case PUT_BUCKET_TAGGING -> tags.putOnBucket(bucket, request);
            case GET_BUCKET_TAGGING -> tags.getOfBucket(bucket);
            case DELETE_BUCKET_TAGGING -> tags.deleteFromBucket(bucket);
            case PUT_BUCKET_CORS -> cors.put(bucket, request);
            case GET_BUCKET_CORS -> cors.get(bucket);
            case DELETE_BUCKET_CORS -> cors.delete(bucket);
            case PUT_BUCKET_POLICY -> policies.put(bucket, request);
            case GET_BUCKET_POLICY -> policies.get(bucket);
            case DELETE_BUCKET_POLICY -> policies.delete(bucket);
            case POST_OBJECT -> forms.upload(bucket, request);
            case LIST_OBJECTS -> listings.version1(bucket, request.target(), callOf(request));
            case LIST_OBJECTS_V2 -> listings.version2(bucket, request.target(), callOf(request));
            case LIST_OBJECT_VERSIONS -> listings.objectVersions(bucket, request.target(), callOf(request), caller);
            case DELETE_OBJECTS -> deletes.many(bucket, request, caller);
            case GET_OBJECT, HEAD_OBJECT -> downloads.serve(resource.object(), request, caller);
            case GET_OBJECT_TAGGING -> TagOperations.get(open(resource, request, caller));
            case PUT_OBJECT_TAGGING -> tags.put(resource.object(), request, caller);
            case DELETE_OBJECT_TAGGING -> tags.delete(resource.object(), request, caller);
            case GET_OBJECT_ATTRIBUTES -> ObjectAttributes.describe(open(resource, request, caller), request);
            case GET_OBJECT_ACL -> {
                var _ = open(resource, request, caller);
                yield FixedBucketProperties.acl().toResponse();
            }
            case PUT_OBJECT -> writes.put(resource.object(), request, caller);
            case COPY_OBJECT -> writes.copy(resource.object(), request, caller);
            case DELETE_OBJECT -> deletes.one(resource.object(), request, caller);
            case CREATE_MULTIPART_UPLOAD -> multipart.create(resource.object(), request, caller);
            case UPLOAD_PART -> multipart.putPart(resource.object(), request, caller);
            case UPLOAD_PART_COPY -> multipart.copyPart(resource.object(), request, caller);
            case COMPLETE_MULTIPART_UPLOAD -> multipart.complete(resource.object(), request, caller);
            case ABORT_MULTIPART_UPLOAD -> multipart.abort(resource.object(), request, caller);
            case LIST_PARTS -> uploadListings.parts(resource.object(), request.target(), caller);
            case LIST_MULTIPART_UPLOADS -> uploadListings.uploads(bucket, request.target(), caller);
        };
    }

    private ObjectVersion open(S3Resource resource, Request request, Caller caller) throws RequestFailure {
        return versions.open(resource.object(), VersionIds.in(request), caller, Api.deadline());
    }

    @Override
    public Response render(RequestFailure failure, HttpExchange exchange) {
        // S3 knows no 401: to its clients, a stranger is simply denied.
        RequestFailure worded = failure.code() == ErrorCode.UNAUTHENTICATED
                ? ErrorCode.ACCESS_DENIED.because(failure.explanation())
                : failure;
        byte[] body = XmlDocument.withoutNamespace("Error")
                .add("Code", worded.code().s3Name())
                .addMessage(worded.explanation())
                .add("Resource", exchange.rawPath())
                .add("RequestId", exchange.id())
                .toBytes();
        return worded.toResponse(XmlDocument.CONTENT_TYPE, body);
    }

    private static String callOf(Request request) {
        return request.header(CopyOperations.CALL_HEADER).orElse("");
    }
}
