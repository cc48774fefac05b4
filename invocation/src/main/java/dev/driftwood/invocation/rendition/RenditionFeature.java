package dev.driftwood.invocation.rendition;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EffectAnswerer;
import dev.driftwood.invocation.attempt.Feature;
import dev.driftwood.invocation.attempt.PermanentFailureException;
import dev.driftwood.invocation.attempt.StoreEffects;
import dev.driftwood.invocation.wire.Request;

/** Lets any run open renditions, and captures the output of a run that computes one. */
public record RenditionFeature(CapturedOutputs outputs, RenditionSource renditions, StoreEffects store)
        implements Feature {
    @Override
    public RunInputs inputs(Attempt attempt, RunInputs usual) {
        Request request = attempt.request();
        return (request.hasCapture() ? outputs.repeatableInputs(request) : usual).reusing(renditions.mayReuse(request));
    }

    @Override
    public EffectAnswerer effects(Attempt attempt, EffectAnswerer inner) {
        return new RenditionOpeningEffects(
                attempt,
                renditions,
                store,
                attempt.request().hasCapture() ? new RenditionEffects(attempt, outputs, inner) : inner);
    }

    @Override
    public void ended(Attempt attempt, Outcome outcome) throws PermanentFailureException {
        outputs.complete(attempt, outcome);
    }
}
