package dev.driftwood.store.object;

import dev.driftwood.store.wire.OriginRecord;
import java.util.Optional;

/**
 * Makes a put a copy from its bucket's origin. Such a put never replaces what was written here, and never follows a delete.
 *
 * @param md5 in hex, if the origin has told it
 */
public record OriginCopy(OriginRecord origin, Optional<String> md5) {

    public void check(String receivedMd5) {
        if (md5.filter(told -> !told.equalsIgnoreCase(receivedMd5)).isPresent()) {
            throw OriginFailure.ofDamage("the bytes that it sent do not match their ETag")
                    .asUnavailable();
        }
    }
}
