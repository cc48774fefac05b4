package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.http.RequestFailure;
import java.util.HexFormat;

/**
 * The signatures of one request, in order: its head's, each chunk's, its trailer's. Each covers the one before, so that
 * no chunk can be dropped, repeated or moved.
 */
final class SignatureChain {
    private static final String HMAC = "HmacSHA256";
    static final String EMPTY_SHA256 = SignatureHashes.sha256Hex(new byte[0]);

    private final byte[] signingKey;
    private final String timeAndScope;
    private String previous = "";

    SignatureChain(String secretKey, String timestamp, String scope) {
        byte[] key = ("AWS4" + secretKey).getBytes(UTF_8);
        for (String part : scope.split("/", -1)) {
            key = SignatureHashes.hmac(HMAC, key, part.getBytes(UTF_8));
        }
        this.signingKey = key;
        this.timeAndScope = timestamp + "\n" + scope;
    }

    void verifyRequest(String sha256, String signature) throws RequestFailure {
        verify(signature, SignatureV4.ALGORITHM, timeAndScope, sha256);
    }

    String signRequest(String sha256) {
        return sign(SignatureV4.ALGORITHM, timeAndScope, sha256);
    }

    void verifyPolicy(String policy, String signature) throws RequestFailure {
        verify(signature, policy);
    }

    void verifyChunk(String sha256, String signature) throws RequestFailure {
        verify(signature, SignatureV4.ALGORITHM + "-PAYLOAD", timeAndScope, previous, EMPTY_SHA256, sha256);
    }

    void verifyTrailer(String sha256, String signature) throws RequestFailure {
        verify(signature, SignatureV4.ALGORITHM + "-TRAILER", timeAndScope, previous, sha256);
    }

    private String sign(String... lines) {
        return HexFormat.of()
                .formatHex(SignatureHashes.hmac(
                        HMAC, signingKey, String.join("\n", lines).getBytes(UTF_8)));
    }

    private void verify(String signature, String... lines) throws RequestFailure {
        if (!SignatureHashes.matches(signature, sign(lines))) {
            throw SignatureHashes.wrongSignature();
        }
        previous = signature;
    }
}
