package dev.driftwood.net.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The cluster's shared secret. It can sign, and cannot be printed or read back. */
public final class ClusterSecret {
    private static final int MIN_LENGTH = 16;
    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    public ClusterSecret(String text) {
        if (text.length() < MIN_LENGTH) {
            throw new IllegalArgumentException(
                    "a secret has at least " + MIN_LENGTH + " characters. Make one with: openssl rand -hex 32");
        }
        this.key = new SecretKeySpec(text.getBytes(UTF_8), ALGORITHM);
    }

    /** 32 secret bytes that follow from the input. Those of one purpose say nothing about another's, or about a handshake. */
    public ByteString derive(String purpose, ByteString input) {
        return ByteString.copyFrom(
                sign(ByteString.copyFromUtf8("\0" + purpose + "\0").concat(input)));
    }

    byte[] sign(ByteString message) {
        try {
            var mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return mac.doFinal(message.toByteArray());
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has " + ALGORITHM, e);
        }
    }

    @Override
    public String toString() {
        return "(secret)";
    }
}
