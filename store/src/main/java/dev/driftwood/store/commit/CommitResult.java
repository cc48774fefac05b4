package dev.driftwood.store.commit;

import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import java.util.Map;

/** How one step of a commit ended. Only {@link Applied} has changed an object. */
public sealed interface CommitResult {
    /** @param writes has nothing for a key that was only checked */
    record Applied(Map<ObjectName, WriteResult.Written> writes) implements CommitResult {}

    /** Every key has its row, so the transaction may be committed. */
    record Staged() implements CommitResult {}

    /** The key is not as its writer read it, or is reserved for a rival. The changes must be worked out again. */
    record Conflict(ObjectName name) implements CommitResult {}

    /** An older transaction has the key. This one must be aborted, and a later one may stage the same changes. */
    record GaveWay(ObjectName name) implements CommitResult {}

    record Rejected(ObjectName name, WriteResult.Reason reason) implements CommitResult {}

    /** The transaction has been settled, or is below its mark. */
    record Barred() implements CommitResult {}
}
