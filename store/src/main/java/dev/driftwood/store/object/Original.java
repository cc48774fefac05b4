package dev.driftwood.store.object;

import java.time.Instant;
import java.util.Optional;

/** What a version that is restored from a backup keeps of the one that was backed up, beside its bytes and metadata. */
public record Original(
        String etag,
        Instant modified,
        boolean hasId,
        boolean isDeleteMarker,
        long newNumber,
        long replacedMillis,
        Absence absence,
        Optional<CopyMark> copy) {}
