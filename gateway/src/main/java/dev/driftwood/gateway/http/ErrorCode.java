package dev.driftwood.gateway.http;

/** Every error that the gateway itself reports. Where S3 has a name and a status for one, it has those. */
public enum ErrorCode {
    ACCESS_DENIED(403, "AccessDenied"),
    AUTHORIZATION_HEADER_MALFORMED(400, "AuthorizationHeaderMalformed"),
    BAD_DIGEST(400, "BadDigest"),
    BUCKET_HAS_ORIGIN(409, "BucketHasOrigin"),
    BUCKET_NOT_EMPTY(409, "BucketNotEmpty"),
    CONTENT_SHA256_MISMATCH(400, "XAmzContentSHA256Mismatch"),
    CORS_FORBIDDEN(403, "AccessForbidden"),
    CLUSTER_EXISTS(409, "ClusterExists"),
    DEPLOYMENT_OVERTAKEN(409, "DeploymentOvertaken"),
    ENTITY_TOO_LARGE(400, "EntityTooLarge"),
    ENTITY_TOO_SMALL(400, "EntityTooSmall"),
    FORM_TOO_LARGE(400, "MaxPostPreDataLengthExceededError"),
    FUNCTION_FAILED(422, "FunctionFailed"),
    IDEMPOTENCY_CONFLICT(409, "IdempotencyConflict"),
    INCOMPLETE_BODY(400, "IncompleteBody"),
    INTERNAL_ERROR(500, "InternalError"),
    INVALID_ACCESS_KEY_ID(403, "InvalidAccessKeyId"),
    INVALID_ARGUMENT(400, "InvalidArgument"),
    INVALID_BUCKET_NAME(400, "InvalidBucketName"),
    INVALID_DIGEST(400, "InvalidDigest"),
    INVALID_FUNCTION(400, "InvalidFunction"),
    INVALID_PART(400, "InvalidPart"),
    INVALID_PART_NUMBER(416, "InvalidPartNumber"),
    INVALID_PART_ORDER(400, "InvalidPartOrder"),
    INVALID_POLICY_DOCUMENT(400, "InvalidPolicyDocument"),
    INVALID_RANGE(416, "InvalidRange"),
    INVALID_REQUEST(400, "InvalidRequest"),
    INVALID_TAG(400, "InvalidTag"),
    INVALID_URI(400, "InvalidURI"),
    JOB_EXISTS(409, "JobExists"),
    KEY_TOO_LONG(400, "KeyTooLongError"),
    MALFORMED_JSON(400, "MalformedJSON"),
    MALFORMED_POLICY(400, "MalformedPolicy"),
    MALFORMED_POST_REQUEST(400, "MalformedPOSTRequest"),
    MALFORMED_XML(400, "MalformedXML"),
    METADATA_TOO_LARGE(400, "MetadataTooLarge"),
    METHOD_NOT_ALLOWED(405, "MethodNotAllowed"),
    MISSING_CONTENT_LENGTH(411, "MissingContentLength"),
    NOT_IMPLEMENTED(501, "NotImplemented"),
    NO_COPY_LEFT(409, "NoCopyLeft"),
    NO_SUCH_BUCKET(404, "NoSuchBucket"),
    NO_SUCH_BUCKET_POLICY(404, "NoSuchBucketPolicy"),
    NO_SUCH_CORS_CONFIGURATION(404, "NoSuchCORSConfiguration"),
    NO_SUCH_ENCRYPTION(404, "ServerSideEncryptionConfigurationNotFoundError"),
    NO_SUCH_SECRET(404, "NoSuchSecret"),
    NO_SUCH_FUNCTION(404, "NoSuchFunction"),
    NO_SUCH_INVOCATION(404, "NoSuchInvocation"),
    NO_SUCH_JOB(404, "NoSuchJob"),
    NO_SUCH_KEY(404, "NoSuchKey"),
    NO_SUCH_LIFECYCLE(404, "NoSuchLifecycleConfiguration"),
    NO_SUCH_NODE(404, "NoSuchNode"),
    NO_SUCH_OBJECT_LOCK(404, "ObjectLockConfigurationNotFoundError"),
    NO_SUCH_ORIGIN(404, "NoSuchOrigin"),
    NO_SUCH_PATH(404, "NoSuchPath"),
    NO_SUCH_PRESET(404, "NoSuchPreset"),
    NO_SUCH_PUBLIC_ACCESS_BLOCK(404, "NoSuchPublicAccessBlockConfiguration"),
    NO_SUCH_REPLICATION(404, "ReplicationConfigurationNotFoundError"),
    NO_SUCH_TAG_SET(404, "NoSuchTagSet"),
    NO_SUCH_TRIGGER(404, "NoSuchTrigger"),
    NO_SUCH_UPLOAD(404, "NoSuchUpload"),
    NO_SUCH_VERSION(404, "NoSuchVersion"),
    NO_SUCH_WEBSITE(404, "NoSuchWebsiteConfiguration"),
    NO_SUCH_WORKFLOW(404, "NoSuchWorkflow"),
    NOT_RESUMABLE(409, "NotResumable"),
    ORIGIN_UNAVAILABLE(503, "OriginUnavailable"),
    OUTCOME_UNKNOWN(504, "OutcomeUnknown"),
    OVERLOADED(429, "Overloaded"),
    PRECONDITION_FAILED(412, "PreconditionFailed"),
    REQUEST_TIMEOUT(400, "RequestTimeout"),
    REQUEST_TIME_TOO_SKEWED(403, "RequestTimeTooSkewed"),
    REQUEST_TOO_LARGE(413, "RequestTooLarge"),
    SERVICE_UNAVAILABLE(503, "ServiceUnavailable"),
    SIGNATURE_DOES_NOT_MATCH(403, "SignatureDoesNotMatch"),
    SLOW_DOWN(503, "SlowDown"),
    STORAGE_FULL(507, "InsufficientStorage"),
    PREFIX_CHANGED(409, "PrefixChanged"),
    VERSION_NOT_KEPT(409, "VersionNotKept"),
    TOO_FEW_NODES(409, "TooFewNodes"),
    UNAUTHENTICATED(401, "Unauthenticated"),
    UNKNOWN_KEY(404, "UnknownKey");

    private final int status;
    private final String s3Name;

    ErrorCode(int status, String s3Name) {
        this.status = status;
        this.s3Name = s3Name;
    }

    public int status() {
        return status;
    }

    public String s3Name() {
        return s3Name;
    }

    public RequestFailure because(String explanation) {
        return new RequestFailure(this, explanation);
    }
}
