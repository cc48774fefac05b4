package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;

/** Signs a request without a body to another S3 store with AWS Signature Version 4. */
public final class OutgoingSignature {

    private static final String SIGNED = "host;x-amz-content-sha256;x-amz-date";

    private OutgoingSignature() {}

    /** @param url with its path and query in canonical form, and without a default port */
    public static Map<String, String> headersFor(
            String method, URI url, String region, String accessKey, String secretKey, Instant now) {
        String timestamp = SignatureV4.TIMESTAMP.format(now);
        String scope = timestamp.substring(0, 8) + "/" + region + "/s3/aws4_request";
        String canonical = String.join(
                "\n",
                method,
                url.getRawPath(),
                Objects.requireNonNullElse(url.getRawQuery(), ""),
                "host:" + url.getRawAuthority(),
                "x-amz-content-sha256:" + SignatureChain.EMPTY_SHA256,
                "x-amz-date:" + timestamp,
                "",
                SIGNED,
                SignatureChain.EMPTY_SHA256);
        String signature = new SignatureChain(secretKey, timestamp, scope)
                .signRequest(SignatureHashes.sha256Hex(canonical.getBytes(UTF_8)));
        return Map.of(
                "x-amz-date",
                timestamp,
                "x-amz-content-sha256",
                SignatureChain.EMPTY_SHA256,
                "Authorization",
                SignatureV4.ALGORITHM + " Credential=" + accessKey + "/" + scope + ", SignedHeaders=" + SIGNED
                        + ", Signature=" + signature);
    }
}
