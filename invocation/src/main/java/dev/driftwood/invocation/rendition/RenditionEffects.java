package dev.driftwood.invocation.rendition;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EffectAnswerer;
import dev.driftwood.invocation.attempt.PermanentFailureException;
import dev.driftwood.invocation.attempt.ReadBuffer;
import dev.driftwood.invocation.attempt.RenditionDependencies;
import dev.driftwood.invocation.attempt.SupersededException;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.OutputCapture;

/** The effects of an attempt that computes a rendition. Its output is captured, and what else it asks for is noted. */
record RenditionEffects(Attempt attempt, CapturedOutputs outputs, EffectAnswerer inner) implements EffectAnswerer {
    @Override
    public EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        if (isOnOutput(effect)) {
            return outputs.perform(attempt, effect);
        }
        boolean isLookUp = effect instanceof Effect.Open || effect instanceof Effect.Stat;
        if (isLookUp && isOnSource(effect)) {
            // The function gets the version that names the rendition, even if the source has been replaced since.
            OutputCapture capture = attempt.request().getCapture();
            return new EffectAnswer.Found(
                    capture.getSourceVersion(), capture.getSourceSize(), capture.getSourceModifiedMillis());
        }
        EffectAnswer answer = inner.perform(effect, rest, buffer);
        if (isLookUp || effect instanceof Effect.List) {
            RenditionDependencies.note(attempt, effect, answer);
        }
        return answer;
    }

    @Override
    public boolean isPlaced(Effect effect) {
        return !isOnOutput(effect) && inner.isPlaced(effect);
    }

    private boolean isOnOutput(Effect effect) {
        return !(effect instanceof Effect.List)
                && effect.key().equals(attempt.request().getCapture().getOutput());
    }

    private boolean isOnSource(Effect effect) {
        return effect.key().equals(attempt.request().getCapture().getSource())
                && Grants.of(attempt.request().getCode()).mayRead(effect.key());
    }
}
