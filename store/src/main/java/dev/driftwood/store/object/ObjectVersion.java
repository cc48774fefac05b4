package dev.driftwood.store.object;

import java.time.Instant;
import java.util.Optional;

/**
 * One immutable version of an object.
 *
 * @param version rises with every applied write to the key and is never used twice, not even after a delete
 * @param etag without quotes: the content's MD5 in hex, or, for an object built in pieces, a digest with a hyphen
 * @param modified by the writer's clock, but not before that of the version that it replaced
 * @param earlierModified no earlier version of the key, even a deleted one, had a later time
 */
public record ObjectVersion(
        ObjectName name,
        long version,
        long size,
        String etag,
        Instant modified,
        Instant earlierModified,
        Metadata metadata,
        Place place) {

    /** In a listing, the number of an object that is only at its bucket's origin. Opening it gives it a number. */
    public static final long NOT_COPIED = Long.MAX_VALUE;

    /**
     * Where a version stands among those that its key keeps.
     *
     * @param id its name in S3, or 0 if it was written without versioning
     * @param firstNumber orders them. A version that becomes current again takes a new number, but keeps this
     * @param noncurrentMillis when another version took its place, or 0
     * @param hasHistory only in a listing with histories: the key has more than a current version
     * @param hadPredecessor whether its key had an older version when it was made, even if that is gone now
     */
    public record Place(
            long id,
            long firstNumber,
            long noncurrentMillis,
            boolean isDeleteMarker,
            boolean hasHistory,
            boolean hadPredecessor,
            Absence absence,
            Optional<CopyMark> copy) {
        public boolean isLatest() {
            return noncurrentMillis == 0;
        }
    }

    /** The first version that its key has had, in a bucket without versioning. */
    public ObjectVersion(ObjectName name, long version, long size, String etag, Instant modified, Metadata metadata) {
        this(
                name,
                version,
                size,
                etag,
                modified,
                Instant.EPOCH,
                metadata,
                new Place(0, version, 0, false, false, false, Absence.NONE, Optional.empty()));
    }
}
