package dev.driftwood.invocation.outside;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EffectAnswerer;
import dev.driftwood.invocation.attempt.Feature;
import dev.driftwood.invocation.attempt.PermanentFailureException;
import dev.driftwood.invocation.wire.Request;
import java.util.function.Consumer;

/**
 * Wraps the feature that opens renditions, so that one of those can be a request's body.
 *
 * @param onWait is told of each call that begins to wait for a service
 */
public record OutsideFeature(OutsideClient client, Consumer<Request> onWait, Feature inner) implements Feature {
    @Override
    public RunInputs inputs(Attempt attempt, RunInputs usual) {
        return inner.inputs(attempt, usual);
    }

    @Override
    public EffectAnswerer effects(Attempt attempt, EffectAnswerer objects) {
        return new OutsideEffects(attempt, client, onWait, inner.effects(attempt, objects));
    }

    @Override
    public void ended(Attempt attempt, Outcome outcome) throws PermanentFailureException {
        inner.ended(attempt, outcome);
    }
}
