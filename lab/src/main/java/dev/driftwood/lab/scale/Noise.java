package dev.driftwood.lab.scale;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.driftwood.lab.chaos.history.Digest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Objects for {@code sample}. Any range of one follows from the seed, so no client needs a copy to check against. */
public record Noise(long seed, int size) implements Catalogue {
    /** Too large for a shard's log, so each is a file on its holders. */
    private static final int OBJECT_BYTES = 260 << 10;

    private static final int RANGE_BYTES = 4 << 10;
    private static final int LIVE_STATE_KIB = 16;

    @Override
    public String name(int rank) {
        return BUCKET + "/noise-" + seed + "-" + rank;
    }

    @Override
    public byte[] bytes(int rank) {
        return range(rank, 0, OBJECT_BYTES);
    }

    @Override
    public Errand errand(String id, int rank, RandomGenerator random) {
        int offset = random.nextInt(OBJECT_BYTES - RANGE_BYTES + 1);
        String crc = HexFormat.of()
                .toHexDigits((int) Digest.of(range(rank, offset, RANGE_BYTES)).crc());
        String output = BUCKET + "/" + id;
        Map<String, Object> arguments = Map.of(
                "source", name(rank),
                "offset", offset,
                "length", RANGE_BYTES,
                "output", output,
                "live_state_kib", LIVE_STATE_KIB);
        return new Errand(
                Errand.order(id, "sample", arguments, crc), output, Digest.of(crc.getBytes(US_ASCII)), Duration.ZERO);
    }

    private byte[] range(int rank, int offset, int length) {
        long object = new SplittableRandom(seed ^ ((long) rank << Integer.SIZE)).nextLong();
        int skipped = offset % Long.BYTES;
        var words = ByteBuffer.allocate(Math.ceilDiv(skipped + length, Long.BYTES) * Long.BYTES);
        for (int word = offset / Long.BYTES; words.hasRemaining(); word++) {
            words.putLong(new SplittableRandom(object + word).nextLong());
        }
        return Arrays.copyOfRange(words.array(), skipped, skipped + length);
    }
}
