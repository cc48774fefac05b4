package dev.driftwood.invocation.outside;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EffectAnswerer;
import dev.driftwood.invocation.attempt.Feature;
import dev.driftwood.invocation.attempt.PermanentFailureException;

/** Wraps the feature that opens renditions, so that one of those can be a request's body. */
public record OutsideFeature(OutsideClient client, Feature inner) implements Feature {
    @Override
    public RunInputs inputs(Attempt attempt, RunInputs usual) {
        return inner.inputs(attempt, usual);
    }

    @Override
    public EffectAnswerer effects(Attempt attempt, EffectAnswerer objects) {
        return new OutsideEffects(attempt, client, inner.effects(attempt, objects));
    }

    @Override
    public void ended(Attempt attempt, Outcome outcome) throws PermanentFailureException {
        inner.ended(attempt, outcome);
    }
}
