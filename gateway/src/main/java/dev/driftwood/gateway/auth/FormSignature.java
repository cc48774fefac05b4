package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;

/** The signature of an upload form, in Version 4 or in Version 2, which boto3 makes by default. It covers only the policy. */
final class FormSignature {
    private FormSignature() {}

    /** @param fields by their names, in lower case */
    static Credentials signerOf(Map<String, String> fields, Credentials owner) throws RequestFailure {
        String policy = fields.get("policy");
        if (policy != null && isVersion4(fields)) {
            SignatureV4 signature = SignatureV4.fromForm(fields);
            Credentials signer = owner.named(signature.accessKey());
            new SignatureChain(signer.secretKey(), signature.timestamp(), signature.scope())
                    .verifyPolicy(policy, signature.signature());
            return signer;
        }
        String accessKey = fields.get("awsaccesskeyid");
        if (policy == null || accessKey == null) {
            throw ErrorCode.ACCESS_DENIED.because("A form needs a policy and its signature, before its file.");
        }
        Credentials signer = owner.named(accessKey);
        byte[] expected = SignatureHashes.hmac("HmacSHA1", signer.secretKey().getBytes(UTF_8), policy.getBytes(UTF_8));
        if (!SignatureHashes.matches(
                fields.getOrDefault("signature", ""), Base64.getEncoder().encodeToString(expected))) {
            throw SignatureHashes.wrongSignature();
        }
        return signer;
    }

    /** Version 2 does not say. The day is part of the signing key, so a holder cannot move the time to another. */
    static Optional<Instant> signedAt(Map<String, String> fields) throws RequestFailure {
        return isVersion4(fields) ? Optional.of(SignatureV4.fromForm(fields).signedAt()) : Optional.empty();
    }

    private static boolean isVersion4(Map<String, String> fields) {
        return fields.getOrDefault("x-amz-algorithm", "").equals(SignatureV4.ALGORITHM);
    }
}
