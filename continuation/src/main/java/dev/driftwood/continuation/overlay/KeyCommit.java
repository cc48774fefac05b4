package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.Optional;

/**
 * What a commit must do with one key.
 *
 * @param expected what the key must still be, if it is checked
 * @param content what it becomes, if it is written
 * @param version the number that the function was told for it, or zero
 */
public record KeyCommit(String key, Optional<StoredKey> expected, Optional<Content> content, long version) {
    /** A key that was written, deleted and forgotten again differs only in its next version. */
    public boolean isOutdatedBy(StoredKey now) {
        return expected.filter(
                        then -> now.getVersion() != then.getVersion() || now.getNextVersion() != then.getNextVersion())
                .isPresent();
    }
}
