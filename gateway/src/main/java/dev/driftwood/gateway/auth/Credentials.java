package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What a client must know: either the bearer token, or the pair of S3 keys.
 *
 * <p>Every other key's secret is derived from the owner's. So none is ever stored, and a forgery is found out before it
 * has cost a look-up.
 */
public record Credentials(
        String token,
        String accessKey,
        String secretKey,
        @JsonIgnore Optional<Previous> previous) {
    private static final Pattern DERIVED_ACCESS_KEY = Pattern.compile("DW[0-9A-F]{18}");
    private static final int ACCESS_KEY_BYTES = 9;
    private static final int SECRET_BYTES = 20;

    public Credentials {
        if (token.isBlank() || accessKey.isBlank() || secretKey.isBlank()) {
            throw new IllegalArgumentException("the token, the access key and the secret key must not be empty");
        }
    }

    /** A second secret key of the owner's, which counts for a while, with all that was derived from it. */
    public record Previous(String secretKey, Instant until) {
        @Override
        public String toString() {
            return "Previous[until=" + until + "]";
        }
    }

    public Credentials(String token, String accessKey, String secretKey) {
        this(token, accessKey, secretKey, Optional.empty());
    }

    public Optional<Credentials> previousAt(Instant now) {
        return previous.filter(other -> now.isBefore(other.until))
                .map(other -> new Credentials(token, accessKey, other.secretKey));
    }

    public static boolean isDerivedAccessKey(String text) {
        return DERIVED_ACCESS_KEY.matcher(text).matches();
    }

    /** Credentials with a new, random access key. They allow nothing until the store says what they may do. */
    public Credentials deriveNew() {
        var random = new byte[ACCESS_KEY_BYTES];
        new SecureRandom().nextBytes(random);
        return derive("DW" + HexFormat.of().withUpperCase().formatHex(random));
    }

    /** Tells one secret key from another, and gives away no more about it than a signature does. */
    public long fingerprint() {
        return ByteBuffer.wrap(mac("fingerprint")).getLong();
    }

    /** Whether these S3 keys are the owner's, or derived from them. */
    public boolean accepts(String otherAccessKey, String otherSecretKey) {
        return (otherAccessKey.equals(accessKey) ? this : derive(otherAccessKey)).secretKey.equals(otherSecretKey);
    }

    Credentials derive(String otherAccessKey) {
        String secret = HexFormat.of().formatHex(mac("key " + otherAccessKey), 0, SECRET_BYTES);
        return new Credentials(otherAccessKey + "." + secret, otherAccessKey, secret);
    }

    /** These credentials, or derived ones, by the access key that a signature names. */
    Credentials named(String offeredAccessKey) throws RequestFailure {
        if (SignatureHashes.matches(offeredAccessKey, accessKey)) {
            return this;
        }
        if (isDerivedAccessKey(offeredAccessKey)) {
            return derive(offeredAccessKey);
        }
        throw ErrorCode.INVALID_ACCESS_KEY_ID.because("This cluster has no such access key.");
    }

    byte[] mac(String text) {
        return SignatureHashes.hmac("HmacSHA256", secretKey.getBytes(UTF_8), text.getBytes(UTF_8));
    }

    @Override
    public String toString() {
        return "Credentials[accessKey=" + accessKey + "]";
    }
}
