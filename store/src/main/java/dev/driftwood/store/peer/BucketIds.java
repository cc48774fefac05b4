package dev.driftwood.store.peer;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.SegmentRevision;
import java.util.List;

/** Tells apart the buckets that have had one name. */
public interface BucketIds {
    /** The one that has it now, as a reader may believe under a lease on the catalog. */
    BucketSighting sight(String bucket, Deadline deadline);

    /** The same if the catalog answers soon, and otherwise what this node has seen. */
    BucketSighting sightOrLastKnown(String bucket, Deadline deadline);

    /**
     * The state of every segment of the catalog, from that era or a later one. No later sighting on this node is older.
     *
     * @throws StoreException.Unavailable if only an earlier one can be had
     */
    List<SegmentRevision> revisionsSince(RecoveryEpoch era, Deadline deadline);

    /** The id in this node's copy of the catalog, which may be of any age, or else 0. It never blocks. */
    long lastKnownId(String bucket);

    /** @param name {@code BUCKET/KEY}, or any prefix of that which has the slash */
    static String bucketOf(String name) {
        return name.substring(0, name.indexOf('/'));
    }
}
