package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.store.commit.Round;
import dev.driftwood.store.commit.RoundHomes;
import dev.driftwood.store.object.StoreException;

/** Tells the store what became of the round of a row that it has met. A home that is known to be down is not waited for. */
public record RoundStates(HomeClient homes, ShardCircuitBreaker breaker) implements RoundHomes {
    private interface Question {
        State ask() throws HomeUnreachable;
    }

    @Override
    public State stateOf(Round round, Deadline deadline) {
        return ask(round, () -> homes.stateOf(round, deadline));
    }

    @Override
    public State abort(Round round, Deadline deadline) {
        return ask(round, () -> homes.abortIfOpen(round, deadline).getIsCommitted() ? State.COMMITTED : State.OVER);
    }

    private State ask(Round round, Question question) {
        String why = "an invocation is committing to this key, and its home shard is unavailable";
        if (!breaker.mayAnswer(round.home())) {
            throw new StoreException.Unavailable(why, null);
        }
        Runnable ifUnanswered = breaker.watchCall(round.home());
        try {
            return question.ask();
        } catch (HomeUnreachable e) {
            ifUnanswered.run();
            throw new StoreException.Unavailable(why, e);
        }
    }
}
