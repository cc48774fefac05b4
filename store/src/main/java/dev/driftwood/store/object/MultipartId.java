package dev.driftwood.store.object;

import static java.util.stream.Collectors.joining;

import dev.driftwood.replication.map.KeyHash;
import java.time.Instant;
import java.util.HexFormat;
import java.util.stream.LongStream;

/**
 * Names a multipart upload to the shard of its object, which lets it end only once.
 *
 * @param begunAt on that shard's clock
 */
public record MultipartId(KeyHash key, long begunAt, long nonce) {
    /** In the system's bucket, the keys of an upload's record and parts start with this, and go on with its id. */
    public static final String KEY_PREFIX = "uploads/1/";

    public static final String STORED_UNDER = ObjectName.SYSTEM_BUCKET + "/" + KEY_PREFIX;

    /** In the metadata of an upload's record, the name of the object that it will write. */
    public static final String TARGET_NOTE = Metadata.NOTE_PREFIX + "target";

    private static final int DIGITS_PER_NUMBER = 16;
    public static final int DIGITS = 4 * DIGITS_PER_NUMBER;

    public String format(Instant created) {
        return LongStream.of(created.toEpochMilli(), key.value(), begunAt, nonce)
                .mapToObj(HexFormat.of()::toHexDigits)
                .collect(joining());
    }

    /** Reads the id with which the text starts. */
    public static MultipartId parse(String text) {
        return new MultipartId(new KeyHash(numberIn(text, 1)), numberIn(text, 2), numberIn(text, 3));
    }

    private static long numberIn(String id, int place) {
        return HexFormat.fromHexDigitsToLong(id, place * DIGITS_PER_NUMBER, (place + 1) * DIGITS_PER_NUMBER);
    }
}
