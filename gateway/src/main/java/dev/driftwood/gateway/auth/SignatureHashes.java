package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The hashes that signatures are made of. Every JVM has them. */
public final class SignatureHashes {
    private SignatureHashes() {}

    static String sha256Hex(byte[] bytes) {
        return HexFormat.of().formatHex(HashAlgorithm.SHA_256.begin().digest(bytes));
    }

    public static byte[] hmac(String algorithm, byte[] key, byte[] message) {
        try {
            Mac mac = Mac.getInstance(algorithm);
            mac.init(new SecretKeySpec(key, algorithm));
            return mac.doFinal(message);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Compares in a time that depends only on the length of what the client offered. */
    public static boolean matches(String offered, String secret) {
        return MessageDigest.isEqual(offered.getBytes(UTF_8), secret.getBytes(UTF_8));
    }

    static RequestFailure wrongSignature() {
        return ErrorCode.SIGNATURE_DOES_NOT_MATCH.because("The signature is wrong. Check the secret key.");
    }
}
