package dev.driftwood.gateway.auth;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads what a request's headers say about its body, and holds the body to it. */
public final class PayloadVerifier {
    static final String SHA256_HEADER = "x-amz-content-sha256";
    static final String ALGORITHM_HEADER = "x-amz-sdk-checksum-algorithm";
    static final String UNSIGNED = "UNSIGNED-PAYLOAD";

    private static final String TRAILER_HEADER = "x-amz-trailer";
    private static final String LENGTH_HEADER = "x-amz-decoded-content-length";
    private static final Set<String> HEADERS = Stream.concat(
                    Stream.of(SHA256_HEADER, ALGORITHM_HEADER, TRAILER_HEADER, LENGTH_HEADER),
                    BodyDigest.CHECKSUMS.stream().map(BodyDigest::header))
            .collect(Collectors.toUnmodifiableSet());
    private static final String UNSIGNED_CHUNKS = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
    private static final String SIGNED_CHUNKS = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
    private static final String SIGNED_CHUNKS_AND_TRAILER = SIGNED_CHUNKS + "-TRAILER";

    private PayloadVerifier() {}

    /** Whether a header, named in lower case, is one that is honoured here for every operation. */
    public static boolean actsOn(String header) {
        return HEADERS.contains(header);
    }

    /** For a body that no signature covers. It is still held to the checksums in its headers. */
    public static Request unwrap(Request request) throws RequestFailure {
        return unwrap(request, Optional.empty());
    }

    /** A checksum that follows the body is added to the request's headers once the body has been read. */
    static Request unwrap(Request request, Optional<SignatureChain> chain) throws RequestFailure {
        String declared = request.header(SHA256_HEADER).orElse(UNSIGNED);
        refuseWhatWouldGoUnchecked(request, declared.startsWith("STREAMING-"));
        Request plain = switch (declared) {
            case UNSIGNED -> request;
            case UNSIGNED_CHUNKS -> unchunk(request, Optional.empty());
            case SIGNED_CHUNKS, SIGNED_CHUNKS_AND_TRAILER -> {
                if (chain.isEmpty()) {
                    throw ErrorCode.INVALID_REQUEST.because("Signed chunks need a signed request.");
                }
                yield unchunk(request, chain);
            }
            default -> request.withBody(request.length(), signedAsAWhole(request.body(), declared));
        };
        InputStream body = plain.body();
        for (BodyDigest digest : BodyDigest.values()) {
            Optional<String> expected = request.header(digest.header());
            if (expected.isPresent() && (digest == BodyDigest.MD5 || !completesUpload(request))) {
                byte[] value = digest.decode(expected.get());
                body = new VerifiedStream(body, digest, () -> value, ErrorCode.BAD_DIGEST);
            }
        }
        return plain.withBody(plain.length(), body);
    }

    private static void refuseWhatWouldGoUnchecked(Request request, boolean isChunked) throws RequestFailure {
        if (!request.header("Transfer-Encoding").orElse("chunked").equalsIgnoreCase("chunked")) {
            throw ErrorCode.INVALID_REQUEST.because("The only Transfer-Encoding is chunked.");
        }
        if (!isChunked
                && (request.headers().contains(TRAILER_HEADER)
                        || request.headers().contains(LENGTH_HEADER)
                        || request.headers().containsValue("Content-Encoding", "aws-chunked", true))) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "An aws-chunked body needs a STREAMING- value in " + SHA256_HEADER + ".");
        }
        Optional<String> algorithm = request.header(ALGORITHM_HEADER);
        if (algorithm.isPresent()) {
            String checksum = BodyDigest.forAlgorithm(algorithm.get()).header();
            if (!request.headers().contains(checksum) && !request.headers().contains(TRAILER_HEADER, checksum, true)) {
                throw ErrorCode.INVALID_REQUEST.because(
                        ALGORITHM_HEADER + " announces " + checksum + ", which is missing.");
            }
        }
    }

    /** There, checksum headers describe the finished object, and the operation itself checks them. */
    private static boolean completesUpload(Request request) {
        return request.method().equals("POST") && request.target().has("uploadId");
    }

    private static InputStream signedAsAWhole(InputStream body, String sha256) throws RequestFailure {
        if (!sha256.matches("[0-9a-fA-F]{64}")) {
            throw ErrorCode.INVALID_ARGUMENT.because(SHA256_HEADER + " must be a SHA-256 in hex, or " + UNSIGNED + ".");
        }
        byte[] expected = HexFormat.of().parseHex(sha256);
        return new VerifiedStream(body, BodyDigest.SHA256, () -> expected, ErrorCode.CONTENT_SHA256_MISMATCH);
    }

    private static Request unchunk(Request request, Optional<SignatureChain> chain) throws RequestFailure {
        String declaredLength = request.header(LENGTH_HEADER).orElse("-1");
        if (!declaredLength.matches("-1|\\d{1,18}")) {
            throw ErrorCode.INVALID_ARGUMENT.because(LENGTH_HEADER + " must be a number of bytes.");
        }
        long length = Long.parseLong(declaredLength);
        Optional<String> trailer = request.header(TRAILER_HEADER);
        var chunks = new AwsChunkedStream(request.body(), length, chain, trailer.orElse(""));
        if (trailer.isEmpty()) {
            return request.withBody(length, chunks);
        }
        BodyDigest digest = BodyDigest.forHeader(trailer.get());
        VerifiedStream.Expectation fromTrailer = () -> {
            String value = chunks.trailer(digest.header());
            byte[] expected = digest.decode(value);
            request.headers().set(digest.header(), value);
            return expected;
        };
        return request.withBody(length, new VerifiedStream(chunks, digest, fromTrailer, ErrorCode.BAD_DIGEST));
    }
}
