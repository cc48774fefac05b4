package dev.driftwood.net.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The cluster's shared secret. It can sign and encrypt, and cannot be printed or read back. */
public final class ClusterSecret {
    private static final int MIN_LENGTH = 16;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    public ClusterSecret(String text) {
        var _ = requireLongEnough(text);
        this.key = new SecretKeySpec(text.getBytes(UTF_8), ALGORITHM);
    }

    /** The one rule for every secret that an operator chooses. */
    public static String requireLongEnough(String text) {
        if (text.length() < MIN_LENGTH) {
            throw new IllegalArgumentException(
                    "a secret has at least " + MIN_LENGTH + " characters. Make one with: openssl rand -hex 32");
        }
        return text;
    }

    /** 32 secret bytes that follow from the input. Those of one purpose say nothing about another's, or about a handshake. */
    public ByteString derive(String purpose, ByteString input) {
        return ByteString.copyFrom(
                sign(ByteString.copyFromUtf8("\0" + purpose + "\0").concat(input)));
    }

    /** Encrypts a value that is to be stored. The result is a random nonce, and then the output of AES-GCM. */
    public ByteString seal(String purpose, ByteString value) {
        var nonce = new byte[NONCE_BYTES];
        new SecureRandom().nextBytes(nonce);
        return ByteString.copyFrom(nonce)
                .concat(crypt(Cipher.ENCRYPT_MODE, purpose, nonce, value).orElseThrow());
    }

    /** Empty if it was sealed under another secret, or for another purpose. */
    public Optional<ByteString> unseal(String purpose, ByteString sealed) {
        return crypt(
                Cipher.DECRYPT_MODE,
                purpose,
                sealed.substring(0, NONCE_BYTES).toByteArray(),
                sealed.substring(NONCE_BYTES));
    }

    private Optional<ByteString> crypt(int mode, String purpose, byte[] nonce, ByteString input) {
        try {
            var cipher = Cipher.getInstance("AES/GCM/NoPadding");
            byte[] derived = derive("sealing", ByteString.copyFromUtf8(purpose)).toByteArray();
            cipher.init(mode, new SecretKeySpec(derived, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
            return Optional.of(ByteString.copyFrom(cipher.doFinal(input.toByteArray())));
        } catch (AEADBadTagException _) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES-GCM", e);
        }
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
