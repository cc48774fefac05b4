package dev.driftwood.lab.bench.share;

import java.util.SplittableRandom;
import java.util.UUID;

/** What a node holds. Every name and every content follows from the seed and a number, so any answer can be checked. */
public record Holdings(long seed, int objects, int records) {
    static final String BUCKET = "share";

    /** The entry is what counts here. Real contents would take terabytes. */
    static final int OBJECT_BYTES = 512;

    public String name(int object) {
        return BUCKET + "/photos/" + uuid(~object) + ".jpg";
    }

    public byte[] content(int object) {
        var bytes = new byte[OBJECT_BYTES];
        random(~object).nextBytes(bytes);
        return bytes;
    }

    /** The oldest is 0. */
    String id(int record) {
        return uuid(record).toString();
    }

    String result(int record) {
        return "{\"width\": 320, \"height\": 240, \"bytes\": " + (8000 + record % 20_000) + "}";
    }

    SplittableRandom random(int number) {
        return new SplittableRandom(new SplittableRandom(seed).nextLong() + number).split();
    }

    private UUID uuid(int number) {
        SplittableRandom random = random(number);
        return new UUID(random.nextLong(), random.nextLong());
    }
}
