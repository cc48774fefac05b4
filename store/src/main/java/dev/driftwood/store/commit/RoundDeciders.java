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
 * Asks about a round wherever it is decided: at its home, or at the shard of one of its keys.
 *
 * <p><b>Why a key can decide.</b> The write to that key is sent only once all the other keys are staged, and its shard gives it one
 * result for ever. So applying it is the moment of the commit, and barring it is an abort. The result is forgotten only once
 * the round's home has finished it, which follows the last apply.
 */
record RoundDeciders(ShardPort shards, RoundHomes homes) implements RoundHomes {
    @Override
    public State stateOf(Round round, Deadline deadline) {
        return askAbout(round, () -> lookUp(round, deadline));
    }

    @Override
    public State abort(Round round, Deadline deadline) {
        return askAbout(round, () -> abortIfOpen(round, deadline));
    }

    private State askAbout(Round round, Supplier<State> question) {
        try {
            return round.decidedAt()
                    .map(key -> homes.askInPlaceOfHome(key, question))
                    .orElseGet(question);
        } catch (StoreException.Unavailable silence) {
            throw new StoreException.Unavailable(
                    String.valueOf(silence.getMessage()), new OtherShardSilent(round, silence));
        }
    }

    private State lookUp(Round round, Deadline deadline) {
        if (round.decidedAt().isEmpty()) {
            return homes.stateOf(round, deadline);
        }
        Locate ask = Locate.newBuilder()
                .setNumbered(WriteCommands.numbered(round.writeId(), 0))
                .build();
        Located known = shards.locate(round.decidedAt().get(), ask, deadline);
        return known.hasResult() ? stateAfter(known.getResult()) : State.OPEN;
    }

    private State abortIfOpen(Round round, Deadline deadline) {
        return round.decidedAt()
                .map(key -> stateAfter(shards.propose(key, WriteCommands.settle(round.writeId(), 0), deadline)
                        .getResult()))
                .orElseGet(() -> homes.abort(round, deadline));
    }

    private static State stateAfter(Result result) {
        return WriteResultCodec.decode(result) instanceof WriteResult.Written ? State.COMMITTED : State.OVER;
    }
}
