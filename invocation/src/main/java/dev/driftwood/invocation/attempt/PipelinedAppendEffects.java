package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;

/**
 * Sees to it that a function which has a place in a line of appends ends there. What it was told may not exist yet, so it could not
 * be read, and the line knows of no other key that the function might write. Its later calls on this node take turns of their own.
 */
record PipelinedAppendEffects(Attempt attempt, EffectAnswerer inner) implements EffectAnswerer {
    @Override
    public EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        if (attempt.turns().inLine().isPresent() && !(effect instanceof Effect.Refetch)) {
            attempt.journey()
                    .profiles()
                    .learnThatItGoesOnAfterAppending(attempt.journey().code());
            attempt.turns().leaveLine();
        }
        return inner.perform(effect, rest, buffer);
    }

    @Override
    public boolean isPlaced(Effect effect) {
        return inner.isPlaced(effect);
    }
}
