package dev.driftwood.store.shard;

import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.store.wire.Version;

/**
 * An orphan is an object of a bucket that has been deleted. It is treated as absent until it is collected.
 *
 * <p><b>Why none is shown.</b> A bucket is deleted only when it is empty, so an object outlives it only if a revival loses the
 * object's delete. Such a version is from an earlier era than its shard, as its number shows. It counts only if it has the
 * id of the bucket that has its name now. No other version needs that check, so no other read needs the catalog.
 */
final class Orphans {
    private Orphans() {}

    static boolean mayInclude(Version version, Era shardsEra) {
        return version.getBucketId() != 0 && version.getNumber() < KeyChange.firstNumberIn(shardsEra);
    }

    static boolean include(Version version, Era shardsEra, long liveBucketId) {
        return mayInclude(version, shardsEra) && version.getBucketId() != liveBucketId;
    }
}
