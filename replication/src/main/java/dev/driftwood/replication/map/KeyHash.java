package dev.driftwood.replication.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.HashAlgorithm;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A key's place among the shards. As a {@link GroupRecipient}, it means whichever shard has that place by then. */
public record KeyHash(long value) implements GroupRecipient {
    /** A key in the system's bucket that ends with {@code @} and a hash has that hash. */
    private static final Pattern PLACED = Pattern.compile("_system/.*@([0-9a-f]{16})");

    public static KeyHash of(String key) {
        return of(key.getBytes(UTF_8));
    }

    /** The first 8 bytes of the key's SHA-256, unless it names its place. This decides where stored data lives, so it can never change. */
    public static KeyHash of(byte[] key) {
        if (key.length > 0 && key[0] == '_') {
            Matcher placed = PLACED.matcher(new String(key, UTF_8));
            if (placed.matches()) {
                return new KeyHash(HexFormat.fromHexDigitsToLong(placed.group(1)));
            }
        }
        return new KeyHash(
                ByteBuffer.wrap(HashAlgorithm.SHA_256.begin().digest(key)).getLong());
    }
}
