package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Versioning;
import java.util.List;
import java.util.Optional;

/** Lets writes into buckets. */
public interface BucketGate {
    /** It renews this node's lease on the catalog if it can, and otherwise answers from what the node has seen. */
    boolean exists(String bucket, Deadline deadline);

    /** Like {@link #exists}, and 0 if it does not. */
    long idOf(String bucket, Deadline deadline);

    /** Returns nothing if there is no such bucket. While one is being deleted, it waits to see which it will be. */
    Optional<Pass> admit(String bucket, Deadline deadline);

    /** Leave to write to one bucket, which lasts until a shard says that it is out of date. */
    interface Pass {
        long bucketId();

        Versioning versioning();

        /** What the write shows to its shard. The system's bucket needs nothing. */
        Optional<SegmentRevision> admittedBy();

        /** Adds the names to the bucket's indexes. No write of one may be sent with this pass before that. */
        void announce(List<String> names, Deadline deadline);

        /** For a bucket that follows an origin. Afterwards the key's shard has whatever the origin had for it, or what replaces that. */
        default void copyFromOrigin(String name, Reach reach, Deadline deadline) {}

        /** For an answer that no shard's fence has checked. It needs a lease on the catalog. */
        boolean bucketStillExists(Deadline deadline);

        /** A pass for the same bucket from a later state of the catalog, or nothing if it has been deleted. */
        Optional<Pass> renew(Deadline deadline);

        /** Fences that are as high as any which a deletion had set before this call. */
        List<SegmentRevision> latestFences(Deadline deadline);
    }
}
