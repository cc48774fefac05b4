package dev.driftwood.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Makes idempotency keys whose home is in their output's shard, so that one log entry can commit both the write and the
 * outcome. Thread-safe.
 */
final class RoutedIds {
    private static final int HASH_BYTES = 8;
    private static final int OUTPUTS_REMEMBERED = 1 << 10;

    /** Hashes of recent outputs' names. A collision only makes one call cost more. */
    private final AtomicIntegerArray recentOutputs = new AtomicIntegerArray(OUTPUTS_REMEMBERED);

    String next(Optional<String> output) {
        return UUID.randomUUID()
                + output.filter(this::isNew).map(RoutedIds::suffixFor).orElse("");
    }

    /** Calls that keep naming one output are spread out, or a day of their records would pile up in its shard. */
    private boolean isNew(String output) {
        int hash = output.hashCode();
        return recentOutputs.getAndSet(Math.floorMod(hash, OUTPUTS_REMEMBERED), hash) != hash;
    }

    static String suffixFor(String object) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(object.getBytes(UTF_8));
            return "@" + HexFormat.of().formatHex(digest, 0, HASH_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
