package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;

/**
 * Puts two sightings of one key together. Their numbers do not always say which is older: the next version of a key that its
 * shard does not remember can rise past that of a write which is already staged.
 */
final class KeyReadMerge {
    private KeyReadMerge() {}

    /** For a look-up that began after all of {@code known} had ended. */
    static Sighting followedBy(Sighting known, Sighting later) {
        return of(known.toBuilder(), known.getFirst(), later.getFirst(), false);
    }

    /** For what another run found at any time, which may have begun with what this one knew then. */
    static Sighting joined(Sighting known, Sighting more) {
        StoredKey ours = ReadSet.latestOf(known);
        StoredKey theirs = ReadSet.latestOf(more);
        return of(
                known.toBuilder().setWasListedOtherwise(known.getWasListedOtherwise() || more.getWasListedOtherwise()),
                isSurelyBefore(more.getFirst(), known.getFirst()) ? more.getFirst() : known.getFirst(),
                isSurelyBefore(theirs, ours) || (theirs.equals(known.getFirst()) && !more.hasLatest()) ? ours : theirs,
                more.hasLatest());
    }

    private static Sighting of(Sighting.Builder both, StoredKey first, StoredKey latest, boolean hasChanged) {
        both.setFirst(first);
        return (hasChanged || both.hasLatest() || KeyCommit.differ(first, latest) ? both.setLatest(latest) : both)
                .build();
    }

    private static boolean isSurelyBefore(StoredKey one, StoredKey other) {
        return other.getVersion() > 0
                ? one.getNextVersion() <= other.getVersion()
                : one.getVersion() == 0 && one.getNextVersion() < other.getNextVersion();
    }
}
