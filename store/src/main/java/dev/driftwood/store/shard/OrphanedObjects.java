package dev.driftwood.store.shard;

import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Version;
import java.util.stream.Stream;

/**
 * An orphan is an object whose bucket no longer has its name. It is treated as absent until it is collected.
 *
 * <p><b>Why none is shown.</b> An object belongs to the id of its bucket. It outlives that bucket only if a revival loses the
 * object's delete, or the bucket's creation. The version is then from an earlier era than its shard, or than any state of the catalog
 * that has given the name to another bucket. A reader compares every version's id with its own copy of the catalog, which costs no
 * message, and asks for a current copy if they differ or if the shard has been revived.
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
        return mayInclude(version, shardsEra) ? isHidden(version, bucket) : isOfALostBucket(version, bucket);
    }

    /** Without a revival in between, a state of the catalog that lacks the version's bucket is merely older than the version. */
    public static boolean isOfALostBucket(Version version, BucketSighting bucket) {
        SegmentRevision catalog = bucket.getSeenIn();
        return isOfAnotherBucket(version, bucket.getId())
                && catalog.getIsExclusive()
                && RecoveryEpoch.of(version.getAdmittedAt()).number()
                        < RecoveryEpoch.of(catalog.getRevision()).number();
    }

    public static boolean isOfAnotherBucket(Version version, long presumedId) {
        return version.getBucketId() != 0 && version.getBucketId() != presumedId;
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
