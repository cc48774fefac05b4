package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.Optional;

/**
 * What a commit must do with one key.
 *
 * @param expected what the key must still be, if it is checked
 * @param content what it becomes, if it is written
 * @param version the number that the function was told for it, or zero
 * @param wasListedOtherwise whether the run depends on a second state of the key too, so that it can never commit
 */
public record KeyCommit(
        String key, Optional<StoredKey> expected, Optional<Content> content, long version, boolean wasListedOtherwise) {
    static KeyCommit of(String key, Optional<Sighting> seen, Optional<Content> content, long version) {
        return new KeyCommit(
                key,
                seen.map(Sighting::getFirst),
                content,
                version,
                seen.filter(each -> each.getWasListedOtherwise() || each.hasLatest())
                        .isPresent());
    }

    static KeyCommit checkOf(Sighting seen) {
        return of(seen.getKey(), Optional.of(seen), Optional.empty(), 0);
    }

    public boolean isOutdatedBy(StoredKey now) {
        return wasListedOtherwise || expected.filter(then -> differ(then, now)).isPresent();
    }

    /** A key that was written, deleted and forgotten again differs only in its next version. */
    static boolean differ(StoredKey one, StoredKey other) {
        return one.getVersion() != other.getVersion() || one.getNextVersion() != other.getNextVersion();
    }
}
