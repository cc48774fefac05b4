package dev.driftwood.continuation;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.SecureRandom;

/** The secret from which all of a run's random bytes follow. It is never printed. */
public record RandomSeed(ByteString bytes) {
    public static final int BYTES = 32;

    private static final SecureRandom RANDOM = new SecureRandom();

    public RandomSeed {
        if (bytes.size() != BYTES) {
            throw new IllegalArgumentException("a seed has " + BYTES + " bytes, not " + bytes.size());
        }
    }

    public static RandomSeed random() {
        var bytes = new byte[BYTES];
        RANDOM.nextBytes(bytes);
        return new RandomSeed(ByteString.copyFrom(bytes));
    }

    /** For a run whose random bytes need not be secret, such as a benchmark's. */
    public static RandomSeed predictable(long number) {
        return new RandomSeed(ByteString.copyFrom(ByteBuffer.allocate(BYTES).putLong(0, number)));
    }

    @Override
    public String toString() {
        return "(seed)";
    }
}
