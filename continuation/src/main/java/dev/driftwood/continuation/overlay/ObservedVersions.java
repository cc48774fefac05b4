package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** The versions that a run has found. The oldest of a key is what it depends on, and the newest is what it sees. */
final class ObservedVersions {
    private static final int HEAP_BYTES_OF_A_KEY = 96;
    private static final Comparator<StoredKey> BY_AGE =
            Comparator.comparingLong(StoredKey::getNextVersion).thenComparingLong(StoredKey::getVersion);

    private final Map<String, Sighting> byKey = new LinkedHashMap<>();
    private long heapBytes;

    /** In the order of their first look-ups. */
    Collection<Sighting> all() {
        return byKey.values();
    }

    Optional<StoredKey> first(String key) {
        return Optional.ofNullable(byKey.get(key)).map(Sighting::getFirst);
    }

    Optional<StoredKey> latest(String key) {
        return Optional.ofNullable(byKey.get(key)).map(ObservedVersions::latestOf);
    }

    StoredKey note(String key, StoredKey found) {
        add(Sighting.newBuilder().setKey(key).setFirst(found).build());
        return found;
    }

    void add(Sighting more) {
        Sighting known = byKey.putIfAbsent(more.getKey(), more);
        if (known == null) {
            heapBytes += HEAP_BYTES_OF_A_KEY + (long) more.getKey().length();
            return;
        }
        StoredKey first = BinaryOperator.minBy(BY_AGE).apply(known.getFirst(), more.getFirst());
        StoredKey latest = BinaryOperator.maxBy(BY_AGE).apply(latestOf(known), latestOf(more));
        if (BY_AGE.compare(first, latest) != 0) {
            byKey.put(
                    more.getKey(),
                    known.toBuilder().setFirst(first).setLatest(latest).build());
        }
    }

    long heapBytes() {
        return heapBytes;
    }

    private static StoredKey latestOf(Sighting sighting) {
        return sighting.hasLatest() ? sighting.getLatest() : sighting.getFirst();
    }
}
