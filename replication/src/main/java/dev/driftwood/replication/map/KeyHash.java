package dev.driftwood.replication.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.HashAlgorithm;
import java.nio.ByteBuffer;

/** A key's place among the shards. As a {@link GroupRecipient}, it means whichever shard has that place by then. */
public record KeyHash(long value) implements GroupRecipient {
    public static KeyHash of(String key) {
        return of(key.getBytes(UTF_8));
    }

    /** The first 8 bytes of the key's SHA-256. This decides where stored data lives, so it can never change. */
    public static KeyHash of(byte[] key) {
        return new KeyHash(
                ByteBuffer.wrap(HashAlgorithm.SHA_256.begin().digest(key)).getLong());
    }
}
