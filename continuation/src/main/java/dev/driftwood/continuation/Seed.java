package dev.driftwood.continuation;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.SecureRandom;

/** The secret from which all of a run's random bytes follow. It is never printed. */
public record Seed(ByteString bytes) {
    public static final int BYTES = 32;

    private static final SecureRandom RANDOM = new SecureRandom();

    public Seed {
        if (bytes.size() != BYTES) {
            throw new IllegalArgumentException("a seed has " + BYTES + " bytes, not " + bytes.size());
        }
    }

    public static Seed random() {
        var bytes = new byte[BYTES];
        RANDOM.nextBytes(bytes);
        return new Seed(ByteString.copyFrom(bytes));
    }

    /** For a run whose random bytes need not be secret, such as a benchmark's. */
    public static Seed predictable(long number) {
        return new Seed(ByteString.copyFrom(ByteBuffer.allocate(BYTES).putLong(0, number)));
    }

    @Override
    public String toString() {
        return "(seed)";
    }
}
