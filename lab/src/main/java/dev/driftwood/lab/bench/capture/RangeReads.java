package dev.driftwood.lab.bench.capture;

import dev.driftwood.tooling.CommandException;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** An object of random bytes, and calls of {@code range.c} or {@code range.js} on it, each for another range. */
final class RangeReads {
    static final String SOURCE = "bench/ranges";

    private static final int OBJECT_BYTES = 4 << 20;
    private static final int RANGE_BYTES = 4096;

    final byte[] object = new byte[OBJECT_BYTES];

    RangeReads() {
        new Random().nextBytes(object);
    }

    /** @param function gives what the function prints for these arguments */
    void callAndCheck(Function<Map<String, Object>, String> function) {
        int offset = ThreadLocalRandom.current().nextInt(OBJECT_BYTES - RANGE_BYTES);
        String printed = function.apply(Map.of("source", SOURCE, "offset", offset, "length", RANGE_BYTES));
        if (!printed.equals((object[offset] & 0xFF) + " " + (object[offset + RANGE_BYTES - 1] & 0xFF) + "\n")) {
            throw new CommandException("wrong answer for the range at " + offset + ": " + printed);
        }
    }
}
