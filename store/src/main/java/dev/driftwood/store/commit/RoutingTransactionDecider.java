package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Result;
import java.util.function.Supplier;

/**
 * Asks about a transaction wherever it is decided: at its home, or at the shard of one of its keys.
 *
 * <p><b>Why a key can decide.</b> The write to that key is sent only once all the other keys are staged, and its shard gives it one
 * result for ever. So applying it is the moment of the commit, and barring it is an abort. The result is forgotten only once
 * the transaction's home has finished it, which follows the last apply.
 */
record RoutingTransactionDecider(ShardPort shards, TransactionDecider homes) implements TransactionDecider {
    @Override
    public State stateOf(Transaction transaction, Deadline deadline) {
        return askAbout(transaction, () -> lookUp(transaction, deadline));
    }

    @Override
    public State abort(Transaction transaction, Deadline deadline) {
        return askAbout(transaction, () -> abortIfOpen(transaction, deadline));
    }

    private State askAbout(Transaction transaction, Supplier<State> question) {
        try {
            return transaction
                    .decidedAt()
                    .map(key -> homes.askInPlaceOfHome(key, question))
                    .orElseGet(question);
        } catch (StoreException.Unavailable silence) {
            throw new StoreException.Unavailable(
                    String.valueOf(silence.getMessage()), new OtherShardSilent(transaction, silence));
        }
    }

    private State lookUp(Transaction transaction, Deadline deadline) {
        if (transaction.decidedAt().isEmpty()) {
            return homes.stateOf(transaction, deadline);
        }
        Locate ask = Locate.newBuilder()
                .setNumbered(WriteCommands.numbered(transaction.writeId(), 0))
                .build();
        Located known = shards.locate(transaction.decidedAt().get(), ask, deadline);
        return known.hasResult() ? stateAfter(known.getResult()) : State.OPEN;
    }

    private State abortIfOpen(Transaction transaction, Deadline deadline) {
        return transaction
                .decidedAt()
                .map(key -> stateAfter(shards.propose(key, WriteCommands.settle(transaction.writeId(), 0), deadline)
                        .getResult()))
                .orElseGet(() -> homes.abort(transaction, deadline));
    }

    private static State stateAfter(Result result) {
        return WriteResultCodec.decode(result) instanceof WriteResult.Written ? State.COMMITTED : State.OVER;
    }
}
