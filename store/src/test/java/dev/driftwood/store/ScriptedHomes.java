package dev.driftwood.store;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.commit.TransactionDecider;
import dev.driftwood.store.object.StoreException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The homes of every transaction, which decide whatever the test says. */
public final class ScriptedHomes implements TransactionDecider {
    public volatile boolean isDown;

    private final Map<Transaction, State> states = new ConcurrentHashMap<>();
    private final AtomicLong sequences = new AtomicLong();

    /** It is younger than every transaction before it. */
    public Transaction open() {
        long sequence = sequences.incrementAndGet();
        var transaction = new Transaction(new KeyHash(0), 1, sequence, 0, sequence);
        states.put(transaction, State.OPEN);
        return transaction;
    }

    /** Returns false if somebody has aborted it. */
    public boolean commit(Transaction transaction) {
        return states.replace(transaction, State.OPEN, State.COMMITTED);
    }

    public void end(Transaction transaction) {
        states.remove(transaction);
    }

    @Override
    public State stateOf(Transaction transaction, Deadline deadline) {
        if (isDown) {
            throw new StoreException.Unavailable("the home is down", null);
        }
        return states.getOrDefault(transaction, State.OVER);
    }

    @Override
    public State abort(Transaction transaction, Deadline deadline) {
        if (!isDown) {
            states.remove(transaction, State.OPEN);
        }
        return stateOf(transaction, deadline);
    }
}
