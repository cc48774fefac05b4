package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Write;
import java.util.List;

/** Turns a change into a write that its shard can take. It knows of buckets, subscriptions and files. */
public interface WriteEncoder {
    Encoded encode(Change change, List<Long> causes, Deadline deadline);

    /** An encoder for just these changes, which may do once for all what each of them needs. */
    default WriteEncoder forAllOf(List<Change> changes, Deadline deadline) {
        return this;
    }

    /** The id that a write to this bucket would be given now, or 0 if it would get none. */
    default long bucketId(String bucket, Deadline deadline) {
        return 0;
    }

    interface Encoded {
        /** Always the same builder. */
        Write.Builder write();

        /** Removes the cause of a refusal, or of a missing fence. */
        void adaptTo(Applied refusal, Deadline deadline);
    }
}
