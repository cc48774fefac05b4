package dev.driftwood.store.shard;

import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Version;
import java.util.stream.Stream;

/**
 * An orphan is an object whose bucket no longer has its name. It is treated as absent until it is collected.
 *
 * <p><b>Why none is shown.</b> An object belongs to the id of its bucket. A bucket is deleted only when it is empty, so an object
 * outlives it only if a revival loses the object's delete. Such a version is from an earlier era than its shard, as its number shows,
 * and is checked against the catalog. No other version needs that check, so no other read needs the catalog.
 *
 * <p><b>Why no saved object is destroyed.</b> That the catalog lacks a bucket proves nothing, since a revival can lose its
 * creation. So the state that lacks it must also have been built on the one in which the version's writer found it. Then
 * only a deletion can have removed it, however old that state is. Any other orphan is moved to a bucket of its own.
 */
public final class OrphanedObjects {
    private OrphanedObjects() {}

    static boolean mayInclude(Version version, RecoveryEpoch shardsEra) {
        return version.getBucketId() != 0 && version.getNumber() < KeyChange.firstNumberIn(shardsEra);
    }

    static boolean include(Version version, RecoveryEpoch shardsEra, BucketSighting bucket) {
        return mayInclude(version, shardsEra) && isHidden(version, bucket);
    }

    public static boolean isHidden(Version version, BucketSighting bucket) {
        return isOfADeletedBucket(version, bucket)
                || (version.getBucketId() != bucket.getId() && !hasTakenOver(bucket.getSeenIn(), version));
    }

    /** A bucket that V37 made keeps what it took over from a lost one, and the log entries of V37 keep their effect. */
    private static boolean hasTakenOver(SegmentRevision bucket, Version version) {
        return !bucket.getIsExclusive()
                && RecoveryEpoch.of(version.getAdmittedAt()).number() >= bucket.getNameFreedInEra();
    }

    public static boolean isOfADeletedBucket(Version version, BucketSighting bucket) {
        return version.getBucketId() != bucket.getId() && isBuiltOn(bucket.getSeenIn(), version.getAdmittedAt());
    }

    /** Within one era of the catalog's primary, each revision of a segment is built on all lower ones. */
    private static boolean isBuiltOn(SegmentRevision state, long revision) {
        return Stream.concat(state.getEraEndsList().stream(), Stream.of(state.getRevision()))
                .anyMatch(last -> RecoveryEpoch.of(last).equals(RecoveryEpoch.of(revision)) && revision <= last);
    }
}
