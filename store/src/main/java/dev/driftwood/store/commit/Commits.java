package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The store's part in a commit. Every call may be repeated from any node, and throws a {@link StoreException} if it cannot finish. */
public interface Commits {
    /** Admits the writes to their buckets, and uploads what is too large for a log. It changes no object. */
    PreparedChanges prepare(ChangeSet changes, Deadline deadline);

    /** For {@link TransactionReadSet#bucketIds}. It is 0 if there is no such bucket, and the last known if the catalog cannot be read. */
    long bucketId(String bucket, Deadline deadline);

    /**
     * Turns the rows of a committed transaction into versions. No shard can refuse that.
     *
     * @return the versions, whoever applied them, until the mark has passed the transaction. A key that was only checked has none
     */
    Map<ObjectName, WriteResult.Written> apply(
            Transaction transaction, Collection<ObjectName> names, Deadline deadline);

    /** Like {@link #apply}, for those of the names that are not among the versions that have been made already. Returns all. */
    default Map<ObjectName, WriteResult.Written> applyBeside(
            Transaction transaction,
            Map<ObjectName, WriteResult.Written> made,
            Collection<ObjectName> names,
            Deadline deadline) {
        var writes = new HashMap<>(made);
        writes.putAll(apply(
                transaction,
                names.stream().filter(name -> !made.containsKey(name)).toList(),
                deadline));
        return writes;
    }

    /** Removes the rows of a transaction that is over. That only saves others from asking its home. */
    void drop(Transaction transaction, Collection<ObjectName> names, Deadline deadline);

    /** Returns once the transactions that have rows on this key now have ended. It aborts those that stay open. */
    void awaitTransactions(ObjectName name, Deadline deadline);

    /** The version that {@link PreparedChanges#commitOne} made. If it has made none yet, it is barred for ever. */
    Optional<WriteResult.Written> settle(Transaction transaction, ObjectName name, long mark, Deadline deadline);

    /**
     * Like {@link #settle}, for a transaction that may have rows on other keys. A revival of the deciding key's shard can have lost the decision
     * after some of those were applied. The rest are then dropped.
     *
     * @param names all of the transaction's keys
     * @return versions that show that the transaction has taken effect. Otherwise it never will
     */
    Optional<Map<ObjectName, WriteResult.Written>> settleTransaction(
            Transaction transaction, ObjectName deciding, List<ObjectName> names, long mark, Deadline deadline);

    /** From now on the survey's transactions can neither stage a row at that shard, nor write there without one. */
    void fence(ReceiptSurvey survey, KeyHash shard, Deadline deadline);

    /** Shows the visitor what the survey's transactions have written at one shard, once they have no row left there. */
    ReceiptSurvey.Answer survey(ReceiptSurvey survey, KeyHash shard, ReceiptSurvey.Visitor visitor);
}
