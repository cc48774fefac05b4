package dev.driftwood.gateway.auth;

import java.util.Base64;

/**
 * Signs the notices of one key's invocations. It is derived from the owner's secret key, and allows nothing else, so a receiver that
 * has it can neither call the cluster nor forge another key's notices.
 *
 * @param account an access key, or empty for the owner
 */
public record NoticeSecret(Credentials owner, String account) {
    private static final String ALGORITHM = "HmacSHA256";

    /** As the libraries of Standard Webhooks take it. */
    public String reveal() {
        return "whsec_" + Base64.getEncoder().encodeToString(bytes());
    }

    public String sign(byte[] content) {
        return "v1," + Base64.getEncoder().encodeToString(SignatureHashes.hmac(ALGORITHM, bytes(), content));
    }

    private byte[] bytes() {
        return owner.mac("notices " + account);
    }
}
