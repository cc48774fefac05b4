package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;

/** Decides, at each effect and from what this node knows, whether the function goes to its data. */
public interface Placement {
    /** Asked again after each refusal. It must not name a node that {@link AttemptTrace#mayGoTo} rules out. */
    PlacementDecision choose(Effect effect, Continuation rest, AttemptTrace attemptTrace);
}
