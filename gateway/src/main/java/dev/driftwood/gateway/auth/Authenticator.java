package dev.driftwood.gateway.auth;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Finds out who sent a request. A key is looked up only after its holder has proved to know its secret. */
public final class Authenticator {
    private static final String BEARER = "Bearer ";

    /**
     * Generic signers hash the body without saying so in a header. Then it must be read before its sender is known, so
     * it may be no larger than a request's head.
     */
    private static final int MAX_UNDECLARED_PAYLOAD_BYTES = 16 * 1024;

    /** What each name in a signature takes on the heap while that body is awaited. */
    private static final int SIGNED_NAME_BYTES = 64;

    private final Credentials owner;
    private final Function<String, Optional<Permissions>> keys;
    private final UrlLifetime urlLifetime;
    private final InstantSource clock;

    /**
     * @param request its parameters that stand for headers have become headers, and those of a presigned URL's signature
     *     are gone. Its body is unwrapped, and throws at its end unless it is what the sender vouched for
     */
    public record Authenticated(Request request, Caller caller) {}

    /** @param keys what an access key may do, unless it has been revoked */
    public Authenticator(
            Credentials owner,
            Function<String, Optional<Permissions>> keys,
            UrlLifetime urlLifetime,
            InstantSource clock) {
        this.owner = owner;
        this.keys = keys;
        this.urlLifetime = urlLifetime;
        this.clock = clock;
    }

    /** For a request that anybody may make. */
    public static Authenticated anonymous(Request request) throws RequestFailure {
        return new Authenticated(PayloadVerifier.unwrap(QueryHeaders.moveToHeaders(request)), Caller.NOBODY);
    }

    public Authenticated authenticate(Request request) throws IOException {
        if (request.target().path().startsWith(RenditionUrl.PREFIX)) {
            // Its parameters are all the function's, and its answer must not depend on any header that a CDN ignores.
            return bySignedUrl(request);
        }
        String authorization = request.header("Authorization").orElse("");
        if (isBearer(authorization)) {
            return admit(
                    request,
                    underEitherSecret(root ->
                            bearerOf(authorization.substring(BEARER.length()).strip(), root)),
                    Optional.empty());
        }
        if (isSignature(authorization)) {
            return signedInHeader(request, SignatureV4.fromHeader(request, authorization));
        }
        if (request.target().has("X-Amz-Signature")) {
            SignatureV4 signature = SignatureV4.fromQuery(request.target());
            refuseUnsignedEtagConditions(request, signature.signedHeaders());
            String payloadHash = QueryHeaders.moveToHeaders(request)
                    .header(PayloadVerifier.SHA256_HEADER)
                    .orElse(PayloadVerifier.UNSIGNED);
            return signed(request, signature, payloadHash);
        }
        if (request.target().has("AWSAccessKeyId")) {
            refuseUnsignedEtagConditions(request, List.of());
            return admit(
                    request,
                    underEitherSecret(root -> PresignedV2.signerOf(request, root, urlLifetime, clock.instant())),
                    Optional.empty());
        }
        if (authorization.startsWith("AWS ")) {
            // s3cmd tries Version 2 after any InvalidArgument. Only these words of S3's make it go back, and show the
            // true error.
            throw ErrorCode.INVALID_REQUEST.because(
                    "The authorization mechanism you have provided is not supported. Please use AWS4-HMAC-SHA256.");
        }
        throw credentialsNeeded();
    }

    /** For a URL that must be signed as {@link RenditionUrl} describes. */
    public Authenticated bySignedUrl(Request request) throws RequestFailure {
        var url = underEitherSecret(root -> RenditionUrl.verify(request.target(), root, clock.instant()));
        return new Authenticated(request.withHead(url.target(), request.headers()), callerFor(url.signer()));
    }

    /** For a request that is not S3's. That version signs only S3's parameters, so a URL's holder could add any other. */
    public static void refuseVersion2(Request request) throws RequestFailure {
        if (request.target().has("AWSAccessKeyId") && !request.target().path().startsWith(RenditionUrl.PREFIX)) {
            throw ErrorCode.ACCESS_DENIED.because(
                    "Signature Version 2 works only for S3's operations. Sign with Version 4.");
        }
    }

    public static boolean offersCredentials(Request request) {
        return request.headers().contains("Authorization")
                || request.target().has("X-Amz-Signature")
                || request.target().has("AWSAccessKeyId");
    }

    /** Whether its sender claims to hold a key. A signed URL may have been handed to anybody. */
    public static boolean isSignedBySender(Request request) {
        String authorization = request.header("Authorization").orElse("");
        return !request.target().path().startsWith(RenditionUrl.PREFIX)
                && (isBearer(authorization) || isSignature(authorization));
    }

    private static boolean isBearer(String authorization) {
        return authorization.regionMatches(true, 0, BEARER, 0, BEARER.length());
    }

    private static boolean isSignature(String authorization) {
        return authorization.startsWith(SignatureV4.ALGORITHM + " ");
    }

    public static RequestFailure credentialsNeeded() {
        return ErrorCode.UNAUTHENTICATED.because(
                "Send 'Authorization: Bearer TOKEN', or sign the request with AWS Signature Version 4.");
    }

    /** Who signed the policy of an upload form. Its fields are named in lower case. */
    public Caller signerOfForm(Map<String, String> fields) throws RequestFailure {
        return callerFor(underEitherSecret(root -> FormSignature.signerOf(fields, root)));
    }

    /** @param expires what the policy of the form with these fields says */
    public void requireUnexpired(Map<String, String> fields, Instant expires) throws RequestFailure {
        urlLifetime.check(expires, clock.instant());
        Optional<Instant> signed = FormSignature.signedAt(fields);
        if (signed.isPresent()) {
            urlLifetime.checkLife(signed.get(), expires);
        }
    }

    /** Otherwise the holder of a URL for one write could use its signer's right to read, to test guesses at an ETag. */
    private static void refuseUnsignedEtagConditions(Request request, List<String> signedHeaders)
            throws RequestFailure {
        for (String name : List.of("if-match", "if-none-match")) {
            if (!request.isRead() && !request.header(name).orElse("*").equals("*") && !signedHeaders.contains(name)) {
                throw ErrorCode.ACCESS_DENIED.because("The header " + name + " must be signed, unless it is *.");
            }
        }
    }

    private interface Proof<T> {
        T check(Credentials root) throws RequestFailure;
    }

    private <T> T underEitherSecret(Proof<T> proof) throws RequestFailure {
        try {
            return proof.check(owner);
        } catch (RequestFailure failure) {
            boolean isUnproved =
                    failure.code() == ErrorCode.SIGNATURE_DOES_NOT_MATCH || failure.code() == ErrorCode.UNAUTHENTICATED;
            return proof.check(
                    owner.previousAt(clock.instant()).filter(_ -> isUnproved).orElseThrow(() -> failure));
        }
    }

    private static Credentials bearerOf(String token, Credentials owner) throws RequestFailure {
        if (SignatureHashes.matches(token, owner.token())) {
            return owner;
        }
        return Optional.of(token.split("\\.", 2)[0])
                .filter(Credentials::isDerivedAccessKey)
                .map(owner::derive)
                .filter(key -> SignatureHashes.matches(token, key.token()))
                .orElseThrow(() -> ErrorCode.UNAUTHENTICATED.because("That is not a token of this cluster."));
    }

    private Authenticated signedInHeader(Request request, SignatureV4 signature) throws IOException {
        Optional<String> declaredHash = request.header(PayloadVerifier.SHA256_HEADER);
        if (declaredHash.isPresent()) {
            return signed(request, signature, declaredHash.get());
        }
        if (request.length() < 0 || request.length() > MAX_UNDECLARED_PAYLOAD_BYTES) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A signed body this large needs " + PayloadVerifier.SHA256_HEADER + ".");
        }
        request.hold((long) SIGNED_NAME_BYTES * signature.signedHeaders().size());
        byte[] body = request.readBody(MAX_UNDECLARED_PAYLOAD_BYTES);
        return signed(
                request.withBody(body.length, new ByteArrayInputStream(body)),
                signature,
                SignatureHashes.sha256Hex(body));
    }

    private Authenticated signed(Request request, SignatureV4 signature, String payloadHash) throws RequestFailure {
        String accessKey = owner.named(signature.accessKey()).accessKey();
        signature.checkTime(clock.instant(), urlLifetime);
        return underEitherSecret(root -> {
            Credentials signer = root.named(accessKey);
            return admit(request, signer, Optional.of(signature.verify(request, payloadHash, signer)));
        });
    }

    private Authenticated admit(Request request, Credentials proved, Optional<SignatureChain> chain)
            throws RequestFailure {
        Caller caller = callerFor(proved);
        return new Authenticated(PayloadVerifier.unwrap(QueryHeaders.moveToHeaders(request), chain), caller);
    }

    private Caller callerFor(Credentials proved) throws RequestFailure {
        boolean isOwner = proved.accessKey().equals(owner.accessKey());
        Permissions permissions = isOwner
                ? Permissions.ALL
                : keys.apply(proved.accessKey())
                        .orElseThrow(() -> ErrorCode.INVALID_ACCESS_KEY_ID.because("This key has been revoked."));
        return new Caller(proved.accessKey(), isOwner, permissions, Optional.of(proved));
    }
}
