package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.util.function.Supplier;

/**
 * Those who decide transactions. Both calls are linearizable, and throw {@link StoreException.Unavailable} if the home does not answer.
 *
 * <pre>
 * OPEN --> COMMITTED --> OVER     once every row has been applied
 *    `-----------------> OVER     aborted
 * </pre>
 *
 * A transaction is open before any of its rows is staged, and is committed only after all of them are.
 */
public interface TransactionDecider {
    enum State {
        OPEN,
        COMMITTED,
        /** Aborted, finished or unknown. Any row that it still has will never apply. */
        OVER
    }

    State stateOf(Transaction transaction, Deadline deadline);

    /** Aborts the transaction if it is open, and returns its state after that. */
    State abort(Transaction transaction, Deadline deadline);

    /** Puts a question to the shard that decides a transaction in place of its home. One that is known to be down need not be waited for. */
    default State askInPlaceOfHome(KeyHash decidedAt, Supplier<State> question) {
        return question.get();
    }
}
