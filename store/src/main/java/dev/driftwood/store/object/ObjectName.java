package dev.driftwood.store.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.replication.map.KeyHash;
import java.util.HexFormat;

/** An object's name, written {@code BUCKET/KEY}. A name that breaks S3's rules is an {@link InvalidNameException}. */
public record ObjectName(String bucket, String key) {
    /** Holds the platform's own objects. It always exists, and no name that a client gives can reach it. */
    public static final String SYSTEM_BUCKET = "_system";

    public static final int MAX_KEY_BYTES = 1024;

    private static final int SHORTEST_BUCKET = 3;
    private static final int LONGEST_BUCKET = 63;
    private static final int MOST_BYTES_A_CHAR = 3;

    /** For names that the platform makes. Use {@link #of} or {@link #parse} for one that came from outside. */
    public ObjectName {
        if (!bucket.equals(SYSTEM_BUCKET)) {
            checkBucket(bucket);
        }
        checkKey(key);
    }

    /** A name given by a client or a function. */
    public static ObjectName of(String bucket, String key) {
        return new ObjectName(checkBucket(bucket), key);
    }

    /** A name given by a client or a function as {@code BUCKET/KEY}. */
    public static ObjectName parse(String name) {
        int slash = name.indexOf('/');
        if (slash < 0) {
            throw new InvalidNameException(
                    InvalidNameException.Fault.BAD_KEY, "'" + name + "' has no key: write it as BUCKET/KEY");
        }
        return of(name.substring(0, slash), name.substring(slash + 1));
    }

    /** A name that the store itself has written down, which may be in the system's bucket. */
    public static ObjectName ofStored(String name) {
        int slash = name.indexOf('/');
        return new ObjectName(name.substring(0, slash), name.substring(slash + 1));
    }

    public static ObjectName system(String key) {
        return new ObjectName(SYSTEM_BUCKET, key);
    }

    /** One of the system's objects that has this hash, and so is always in the shard of the others that have it. */
    public static ObjectName systemAt(String key, KeyHash hash) {
        return system(key + "@" + HexFormat.of().toHexDigits(hash.value()));
    }

    /** Returns {@code bucket} if a client may use it. */
    public static String checkBucket(String bucket) {
        if (!isBucket(bucket)) {
            throw new InvalidNameException(
                    InvalidNameException.Fault.BAD_BUCKET,
                    "a bucket's name has 3 to 63 lower-case letters, digits, dots and hyphens, and starts and ends"
                            + " with a letter or a digit");
        }
        return bucket;
    }

    /** A call checks dozens of names, so this and the next use neither patterns nor streams. */
    private static boolean isBucket(String name) {
        int last = name.length() - 1;
        for (int i = 0; i <= last; i++) {
            char each = name.charAt(i);
            boolean isPlain = (each >= 'a' && each <= 'z') || (each >= '0' && each <= '9');
            if (!isPlain && (i == 0 || i == last || (each != '-' && each != '.'))) {
                return false;
            }
        }
        return name.length() >= SHORTEST_BUCKET && name.length() <= LONGEST_BUCKET && !name.contains("..");
    }

    private static boolean hasHalfASurrogatePair(String text) {
        for (int i = 0; i < text.length(); ) {
            int point = text.codePointAt(i);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                return true;
            }
            i += Character.charCount(point);
        }
        return false;
    }

    private static void checkKey(String key) {
        // Encoding would turn half a surrogate pair into '?', and so two names into one.
        if (key.isEmpty() || hasHalfASurrogatePair(key)) {
            throw new InvalidNameException(InvalidNameException.Fault.BAD_KEY, "a key is Unicode text, and not empty");
        }
        if (key.length() > MAX_KEY_BYTES / MOST_BYTES_A_CHAR && key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
            throw new InvalidNameException(
                    InvalidNameException.Fault.KEY_TOO_LONG, "a key has at most " + MAX_KEY_BYTES + " bytes of UTF-8");
        }
    }

    /** Decides the object's shard. */
    public KeyHash hash() {
        return KeyHash.of(toString());
    }

    @Override
    public String toString() {
        return bucket + "/" + key;
    }
}
