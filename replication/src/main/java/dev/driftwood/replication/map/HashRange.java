package dev.driftwood.replication.map;

import java.util.Optional;

/** The hashes from {@code first} to {@code last}, both included, in signed order. */
public record HashRange(long first, long last) {
    public static final HashRange ALL = new HashRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public HashRange {
        if (first > last) {
            throw new IllegalArgumentException("an empty range: " + first + " to " + last);
        }
    }

    public boolean contains(KeyHash hash) {
        return first <= hash.value() && hash.value() <= last;
    }

    /** Its hashes that are higher than this one, if there are any. */
    public Optional<HashRange> above(long hash) {
        return hash < last ? Optional.of(new HashRange(Math.max(first, hash + 1), last)) : Optional.empty();
    }

    public boolean overlaps(HashRange other) {
        return first <= other.last && other.first <= last;
    }

    /** How many ranges as wide as this one it takes to cover all hashes. */
    public long parts() {
        return Math.round(0x1p64 / ((double) last - first + 1));
    }

    public HashRange lowerHalf() {
        return new HashRange(first, first + ((last - first) >>> 1));
    }

    public HashRange upperHalf() {
        return new HashRange(lowerHalf().last + 1, last);
    }
}
