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
    public boolean isOutdatedBy(StoredKey now) {
        return expected.isPresent() && now.getVersion() != expected.get().getVersion();
    }
}
