package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;

/** Answers the effects of one attempt on this node. Each feature is one of these, wrapped around the next. */
public interface EffectAnswerer {
    /** @param buffer holds the bytes of a read until the function has taken them */
    EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException;

    /** Whether the effect is about an object in the store, so that it may matter on which node it is performed. */
    boolean isPlaced(Effect effect);
}
