package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;

/** Answers a fork by running its tasks, whose look-ups then count as the attempt's own. */
record ForkingEffects(Attempt attempt, Forks forks, Effects inner) implements Effects {
    @Override
    public Answer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        if (!(effect instanceof Effect.Fork fork)) {
            return inner.perform(effect, rest, buffer);
        }
        Answer joined = forks.answer(attempt, fork, rest);
        attempt.payForOverlay();
        return joined;
    }

    @Override
    public boolean isPlaced(Effect effect) {
        return inner.isPlaced(effect);
    }
}
