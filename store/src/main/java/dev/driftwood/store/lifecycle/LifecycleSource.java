package dev.driftwood.store.lifecycle;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.SegmentRevision;
import java.util.List;

/** Where the rules are kept. */
public interface LifecycleSource {
    /** The buckets that have enabled rules, by a copy of the catalog that may be old. It only says where to look. */
    List<BucketLifecycle> recent(Deadline deadline);

    /** The rules as they are under a lease on the catalog. A bucket that does not exist has none. */
    BucketLifecycle current(String bucket, Deadline deadline);

    /** Fences that are as high as any which a change of rules had set before this call. */
    List<SegmentRevision> latestFences(Deadline deadline);
}
