package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.commit.TransactionDecider;
import dev.driftwood.store.object.StoreException;
import java.util.function.Supplier;

/** Tells the store what became of the transaction of a row that it has met. A shard that is known to be down is not waited for. */
public record HomeTransactionDecider(HomeClient homes, ShardCircuitBreaker breaker) implements TransactionDecider {
    private interface Question {
        State ask() throws HomeUnreachable;
    }

    @Override
    public State stateOf(Transaction transaction, Deadline deadline) {
        return ask(transaction.home(), () -> homes.stateOf(transaction, deadline));
    }

    @Override
    public State abort(Transaction transaction, Deadline deadline) {
        return ask(
                transaction.home(),
                () -> homes.abortIfOpen(transaction, deadline).getIsCommitted() ? State.COMMITTED : State.OVER);
    }

    @Override
    public State askInPlaceOfHome(KeyHash decidedAt, Supplier<State> question) {
        return ask(decidedAt, question::get);
    }

    private State ask(KeyHash decider, Question question) {
        String why = "an invocation is committing to this key, and the shard that decides its commit is unavailable";
        if (!breaker.mayAnswer(decider)) {
            throw new StoreException.Unavailable(why, null);
        }
        try {
            return question.ask();
        } catch (HomeUnreachable | StoreException.Unavailable e) {
            throw new StoreException.Unavailable(why, e);
        }
    }
}
