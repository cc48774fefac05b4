package dev.driftwood.base;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** New digests, made by copying. Finding one by its name costs more than hashing a key does. */
public enum HashAlgorithm {
    SHA_512("SHA-512"),
    SHA_256("SHA-256"),
    SHA_1("SHA-1"),
    MD5("MD5");

    @SuppressWarnings("ImmutableEnumChecker") // It is only ever copied.
    private final MessageDigest blank;

    HashAlgorithm(String name) {
        try {
            blank = MessageDigest.getInstance(name);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has " + name, e);
        }
    }

    public MessageDigest begin() {
        try {
            return (MessageDigest) blank.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError("the JDK's own digests can be copied", e);
        }
    }
}
