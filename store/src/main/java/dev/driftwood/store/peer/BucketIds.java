package dev.driftwood.store.peer;

import dev.driftwood.cluster.Deadline;

/** Tells apart the buckets that have had one name. Each call gives the id of the one that has it now, or 0 if none has. */
public interface BucketIds {
    /** As a reader may believe, under a lease on the catalog. */
    long leasedId(String bucket, Deadline deadline);

    /** As the catalog's primary says, which also knows of a creation that has yet to be published. */
    long settledId(String bucket, Deadline deadline);

    /** @param name {@code BUCKET/KEY}, or any prefix of that which has the slash */
    static String bucketOf(String name) {
        return name.substring(0, name.indexOf('/'));
    }
}
