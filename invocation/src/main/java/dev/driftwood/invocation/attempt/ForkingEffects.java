package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;

/** Answers a fork by running its tasks, whose look-ups then count as the attempt's own. */
record ForkingEffects(Attempt attempt, Forks forks, StoreEffects store, EffectAnswerer inner)
        implements EffectAnswerer {
    @Override
    public EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        if (!(effect instanceof Effect.Fork fork)) {
            return inner.perform(effect, rest, buffer);
        }
        EffectAnswer joined = forks.answer(attempt, fork, rest, store);
        attempt.payForOverlay();
        return joined;
    }

    @Override
    public boolean isPlaced(Effect effect) {
        return inner.isPlaced(effect);
    }
}
