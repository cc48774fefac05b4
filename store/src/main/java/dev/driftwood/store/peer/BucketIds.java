package dev.driftwood.store.peer;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.BucketSighting;

/** Tells apart the buckets that have had one name. */
public interface BucketIds {
    /** The one that has it now, as a reader may believe under a lease on the catalog. */
    BucketSighting sight(String bucket, Deadline deadline);

    /** @param name {@code BUCKET/KEY}, or any prefix of that which has the slash */
    static String bucketOf(String name) {
        return name.substring(0, name.indexOf('/'));
    }
}
