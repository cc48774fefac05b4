package dev.driftwood.store;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.commit.TransactionDecider;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The homes are built on the store, and so are made after it. */
final class LateBoundTransactionDecider implements TransactionDecider {
    private volatile @Nullable TransactionDecider homes;

    void bind(TransactionDecider actual) {
        homes = actual;
    }

    @Override
    public State stateOf(Transaction transaction, Deadline deadline) {
        return Objects.requireNonNull(homes).stateOf(transaction, deadline);
    }

    @Override
    public State abort(Transaction transaction, Deadline deadline) {
        return Objects.requireNonNull(homes).abort(transaction, deadline);
    }

    @Override
    public State askInPlaceOfHome(KeyHash decidedAt, Supplier<State> question) {
        TransactionDecider bound = homes;
        return bound == null ? question.get() : bound.askInPlaceOfHome(decidedAt, question);
    }
}
