package dev.driftwood.store.lifecycle;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Write;
import java.util.List;
import java.util.function.Function;

/** Where the rules are kept. */
public interface LifecycleSource {
    /** The buckets that have enabled rules, by a copy of the catalog that may be old. It only says where to look. */
    List<BucketLifecycle> recent(Deadline deadline);

    /** The rules as they are under a lease on the catalog. A bucket that does not exist has none. */
    BucketLifecycle current(String bucket, Deadline deadline);

    /** Fences that are as high as any which a change of rules had set before this call. */
    List<SegmentRevision> latestFences(Deadline deadline);

    /** Says which subscriptions get the events of a delete, as for a client's. One that is matched later could be overtaken by its key's next write. */
    Function<Write.Builder, Notify> subscribers(Deadline deadline);
}
