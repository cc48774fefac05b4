package dev.driftwood.store.shard;

import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Version;
import java.util.stream.Stream;

/**
 * An orphan is an object of a bucket that has been deleted. It is treated as absent until it is collected.
 *
 * <p><b>Why none is shown.</b> A bucket is deleted only when it is empty, so an object outlives it only if a revival loses the
 * object's delete. Such a version is from an earlier era than its shard, as its number shows, and is checked against the
 * catalog. No other version needs that check, so no other read needs the catalog.
 *
 * <p><b>Why nothing else is taken for one.</b> That the catalog lacks a bucket proves nothing, since a revival can lose its
 * creation. So the state that lacks it must also have been built on the one in which the version's writer found it. Then
 * only a deletion can have removed it, however old that state is.
 *
 * <p><b>If the catalog has lost the writer's state,</b> the object passes to the next bucket of that name, and is gone once that has been
 * deleted. So the catalog notes the era of each deletion, and whatever is from an earlier one is hidden. It has room for only so many
 * notes. Once it has dropped one, it would rather show a deleted object than hide a saved one.
 */
public final class Orphans {
    private Orphans() {}

    static boolean mayInclude(Version version, RecoveryEpoch shardsEra) {
        return version.getBucketId() != 0 && version.getNumber() < KeyChange.firstNumberIn(shardsEra);
    }

    static boolean include(Version version, RecoveryEpoch shardsEra, BucketSighting bucket) {
        return mayInclude(version, shardsEra) && isHidden(version, bucket);
    }

    public static boolean isHidden(Version version, BucketSighting bucket) {
        return isOfADeletedBucket(version, bucket)
                || (version.getBucketId() != bucket.getId()
                        && RecoveryEpoch.of(version.getAdmittedAt()).number()
                                < bucket.getSeenIn().getNameFreedInEra());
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
