package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestTarget.Parameter;
import dev.driftwood.gateway.route.AcceptedInputs;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The S3 operations that are supported, and all that each of them accepts. S3 tells operations apart by query parameters
 * and one header, so a request is taken for an operation only if that operation knows every one of its parameters.
 */
enum S3Operation {
    LIST_BUCKETS("GET", Scope.SERVICE, Inputs.NONE.withParameters("prefix", "max-buckets", "continuation-token")),

    CREATE_BUCKET("PUT", Scope.BUCKET, Inputs.NONE.withBody()),
    HEAD_BUCKET("HEAD", Scope.BUCKET, Inputs.NONE),
    DELETE_BUCKET("DELETE", Scope.BUCKET, Inputs.NONE),
    GET_BUCKET_LOCATION("GET", Scope.BUCKET, Inputs.NONE, "location"),
    GET_BUCKET_VERSIONING("GET", Scope.BUCKET, Inputs.NONE, "versioning"),
    PUT_BUCKET_VERSIONING("PUT", Scope.BUCKET, Inputs.NONE.withBody(), "versioning"),
    GET_BUCKET_ACCELERATE("GET", Scope.BUCKET, Inputs.NONE, "accelerate"),
    GET_BUCKET_ACL("GET", Scope.BUCKET, Inputs.NONE, "acl"),
    GET_BUCKET_ENCRYPTION("GET", Scope.BUCKET, Inputs.NONE, "encryption"),
    GET_BUCKET_LIFECYCLE("GET", Scope.BUCKET, Inputs.NONE, "lifecycle"),
    GET_BUCKET_LOGGING("GET", Scope.BUCKET, Inputs.NONE, "logging"),
    GET_BUCKET_NOTIFICATION("GET", Scope.BUCKET, Inputs.NONE, "notification"),
    GET_BUCKET_OBJECT_LOCK("GET", Scope.BUCKET, Inputs.NONE, "object-lock"),
    GET_BUCKET_OWNERSHIP("GET", Scope.BUCKET, Inputs.NONE, "ownershipControls"),
    GET_BUCKET_PUBLIC_ACCESS_BLOCK("GET", Scope.BUCKET, Inputs.NONE, "publicAccessBlock"),
    GET_BUCKET_REPLICATION("GET", Scope.BUCKET, Inputs.NONE, "replication"),
    GET_BUCKET_REQUEST_PAYMENT("GET", Scope.BUCKET, Inputs.NONE, "requestPayment"),
    GET_BUCKET_WEBSITE("GET", Scope.BUCKET, Inputs.NONE, "website"),
    PUT_BUCKET_LIFECYCLE(
            "PUT",
            Scope.BUCKET,
            Inputs.NONE.withHeaders(LifecycleOperations.TRANSITION_MINIMUM).withBody(),
            "lifecycle"),
    DELETE_BUCKET_LIFECYCLE("DELETE", Scope.BUCKET, Inputs.NONE, "lifecycle"),
    PUT_BUCKET_TAGGING("PUT", Scope.BUCKET, Inputs.NONE.withBody(), "tagging"),
    GET_BUCKET_TAGGING("GET", Scope.BUCKET, Inputs.NONE, "tagging"),
    DELETE_BUCKET_TAGGING("DELETE", Scope.BUCKET, Inputs.NONE, "tagging"),
    PUT_BUCKET_CORS("PUT", Scope.BUCKET, Inputs.NONE.withBody(), "cors"),
    GET_BUCKET_CORS("GET", Scope.BUCKET, Inputs.NONE, "cors"),
    DELETE_BUCKET_CORS("DELETE", Scope.BUCKET, Inputs.NONE, "cors"),
    PUT_BUCKET_POLICY("PUT", Scope.BUCKET, Inputs.NONE.withBody(), "policy"),
    GET_BUCKET_POLICY("GET", Scope.BUCKET, Inputs.NONE, "policy"),
    DELETE_BUCKET_POLICY("DELETE", Scope.BUCKET, Inputs.NONE, "policy"),
    POST_OBJECT("POST", Scope.BUCKET, AcceptedInputs.NONE.withBody()),
    LIST_OBJECTS("GET", Scope.BUCKET, Inputs.LISTING.withParameters("marker")),
    LIST_OBJECTS_V2(
            "GET",
            Scope.BUCKET,
            Inputs.LISTING.withParameters("continuation-token", "start-after", "fetch-owner"),
            "list-type"),
    LIST_OBJECT_VERSIONS(
            "GET", Scope.BUCKET, Inputs.LISTING.withParameters("key-marker", "version-id-marker"), "versions"),
    DELETE_OBJECTS("POST", Scope.BUCKET, Inputs.NONE.withBody(), "delete"),

    GET_OBJECT("GET", Scope.OBJECT, Inputs.READ),
    HEAD_OBJECT("HEAD", Scope.OBJECT, Inputs.READ),
    GET_OBJECT_ACL("GET", Scope.OBJECT, Inputs.VERSION, "acl"),
    GET_OBJECT_ATTRIBUTES(
            "GET",
            Scope.OBJECT,
            Inputs.VERSION.withHeaders(ObjectAttributes.WANTED, ObjectAttributes.MAX_PARTS, ObjectAttributes.MARKER),
            "attributes"),
    GET_OBJECT_TAGGING("GET", Scope.OBJECT, Inputs.VERSION, "tagging"),
    PUT_OBJECT_TAGGING("PUT", Scope.OBJECT, Inputs.VERSION.withBody(), "tagging"),
    DELETE_OBJECT_TAGGING("DELETE", Scope.OBJECT, Inputs.VERSION, "tagging"),
    PUT_OBJECT(
            "PUT",
            Scope.OBJECT,
            Inputs.WRITE
                    .withHeaders(ObjectHeaders.USER_PREFIX, Tags.HEADER, PutOperations.DIRECTIVE)
                    .withBody()),
    COPY_OBJECT(
            "PUT",
            Scope.COPY,
            Inputs.COPY.withHeaders(
                    "if-match",
                    "if-none-match",
                    Inputs.IF_VERSION,
                    ObjectHeaders.USER_PREFIX,
                    Tags.HEADER,
                    PutOperations.DIRECTIVE,
                    Tags.COUNT_HEADER)),
    DELETE_OBJECT(
            "DELETE",
            Scope.OBJECT,
            Inputs.WRITE.withParameters(VersionIds.PARAMETER).withHeaders(Inputs.IF_VERSION)),

    CREATE_MULTIPART_UPLOAD(
            "POST",
            Scope.OBJECT,
            Inputs.NONE.withHeaders(
                    ObjectHeaders.USER_PREFIX,
                    Tags.HEADER,
                    MultipartChecksums.ALGORITHM,
                    MultipartChecksums.TYPE,
                    PutOperations.DIRECTIVE,
                    Inputs.ECHOED_VERSION),
            "uploads"),
    UPLOAD_PART("PUT", Scope.OBJECT, Inputs.NONE.withBody(), "uploadId", "partNumber"),
    UPLOAD_PART_COPY(
            "PUT",
            Scope.COPY,
            Inputs.COPY.withHeaders(CopySource.RANGE, PutOperations.DIRECTIVE),
            "uploadId",
            "partNumber"),
    COMPLETE_MULTIPART_UPLOAD(
            "POST",
            Scope.OBJECT,
            Inputs.WRITE
                    .withHeaders(MultipartChecksums.TYPE, MultipartUploads.OBJECT_SIZE)
                    .withBody(),
            "uploadId"),
    ABORT_MULTIPART_UPLOAD("DELETE", Scope.OBJECT, Inputs.NONE, "uploadId"),
    LIST_PARTS("GET", Scope.OBJECT, Inputs.NONE.withParameters("max-parts", "part-number-marker"), "uploadId"),
    LIST_MULTIPART_UPLOADS(
            "GET",
            Scope.BUCKET,
            Inputs.NONE.withParameters(
                    "prefix", "delimiter", "max-uploads", "key-marker", "upload-id-marker", "encoding-type"),
            "uploads");

    private enum Scope {
        SERVICE,
        BUCKET,
        OBJECT,
        COPY
    }

    /** What several operations accept alike. */
    private static final class Inputs {
        static final String IF_VERSION = "x-driftwood-if-version";

        /** Of a reply. s3cmd sends all of its source's headers back when it copies, and asks for nothing by this one. */
        static final String ECHOED_VERSION = ObjectHeaders.VERSION.toLowerCase(Locale.ROOT);

        /** These headers are accepted only with the values that ask for what happens here anyway. */
        static final Map<String, Set<String>> ALWAYS_SO = Map.ofEntries(
                Map.entry("x-amz-acl", Set.of("private", "bucket-owner-full-control")),
                Map.entry("x-amz-object-ownership", Set.of("BucketOwnerEnforced")),
                Map.entry("x-amz-expected-bucket-owner", Set.of(XmlDocument.OWNER)),
                Map.entry("x-amz-source-expected-bucket-owner", Set.of(XmlDocument.OWNER)),
                Map.entry("x-amz-bucket-namespace", Set.of("global")),
                Map.entry("x-amz-bucket-object-lock-enabled", Set.of("false")),
                Map.entry("x-amz-bypass-governance-retention", Set.of("true", "false")),
                Map.entry("x-amz-request-payer", Set.of("requester")),
                Map.entry("x-amz-storage-class", Set.of("STANDARD")),
                Map.entry("x-amz-optional-object-attributes", Set.of("RestoreStatus")),
                Map.entry("x-amz-tagging-directive", Set.of("COPY", "REPLACE")),
                Map.entry("x-amz-object-annotation-directive", Set.of("COPY", "EXCLUDE")));

        /** Some SDKs repeat the operation's name in {@code x-id}. */
        static final AcceptedInputs NONE = AcceptedInputs.NONE
                .withParameters("x-id")
                .withHeaders(ALWAYS_SO.keySet().toArray(String[]::new));

        static final AcceptedInputs LISTING = NONE.withParameters("prefix", "delimiter", "max-keys", "encoding-type");

        static final AcceptedInputs VERSION = NONE.withParameters(VersionIds.PARAMETER);
        static final AcceptedInputs READ = VERSION.withParameters(GetOperations.PART_NUMBER)
                .withParameters(ObjectHeaders.overrideParameters())
                .withHeaders("if-match", "if-none-match", "if-modified-since", "if-unmodified-since")
                .withHeaders("range", "if-range", ObjectChecksum.MODE);

        static final AcceptedInputs WRITE = NONE.withHeaders("if-match", "if-none-match");

        static final AcceptedInputs COPY = NONE.withHeaders(
                ECHOED_VERSION,
                CopySource.HEADER,
                CopySource.HEADER + "-if-match",
                CopySource.HEADER + "-if-none-match",
                CopySource.HEADER + "-if-modified-since",
                CopySource.HEADER + "-if-unmodified-since");
    }

    private final String method;
    private final Scope scope;

    @SuppressWarnings("ImmutableEnumChecker") // It cannot be modified.
    private final List<String> requiredParameters;

    @SuppressWarnings("ImmutableEnumChecker") // Nor can this.
    private final AcceptedInputs inputs;

    S3Operation(String method, Scope scope, AcceptedInputs inputs, String... requiredParameters) {
        this.method = method;
        this.scope = scope;
        this.requiredParameters = List.of(requiredParameters);
        this.inputs = inputs.withParameters(requiredParameters);
    }

    /** The operation that a request asks for, if all of the request can be honoured. */
    static S3Operation of(Request request, S3Resource resource) throws IOException {
        Scope scope = scopeOf(request, resource);
        List<String> parameters =
                request.target().parameters().stream().map(Parameter::name).toList();
        for (S3Operation operation : values()) {
            if (operation.scope == scope
                    && operation.method.equals(request.method())
                    && parameters.containsAll(operation.requiredParameters)
                    && parameters.stream().allMatch(operation.inputs::acceptsParameter)) {
                operation.check(request);
                return operation;
            }
        }
        throw ErrorCode.NOT_IMPLEMENTED.because("Driftwood does not support " + request.method() + " here"
                + (parameters.isEmpty() ? "." : " with the parameters " + parameters + "."));
    }

    /** The name under which metrics count it. */
    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    void check(Request request) throws IOException {
        for (Map.Entry<String, String> header : request.headers()) {
            Set<String> honoured = Inputs.ALWAYS_SO.get(header.getKey().toLowerCase(Locale.ROOT));
            if (honoured != null && !honoured.contains(header.getValue())) {
                throw ErrorCode.NOT_IMPLEMENTED.because(
                        "Driftwood supports " + header.getKey() + " only with one of the values " + honoured + ".");
            }
        }
        inputs.check(request, ErrorCode.NOT_IMPLEMENTED);
    }

    private static Scope scopeOf(Request request, S3Resource resource) {
        if (resource.key().isEmpty()) {
            return resource.bucket().isEmpty() ? Scope.SERVICE : Scope.BUCKET;
        }
        return request.headers().contains(CopySource.HEADER) ? Scope.COPY : Scope.OBJECT;
    }
}
