package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;

/** What wraps the runs of an {@link EffectHandler}, which knows nothing more of it. */
public interface Feature {
    Feature NONE = new Feature() {};

    /** Gives what a run starts from. */
    default RunInputs inputs(Attempt attempt, RunInputs usual) {
        return usual;
    }

    /** Gives what answers the run's effects on this node. */
    default EffectAnswerer effects(Attempt attempt, EffectAnswerer inner) {
        return inner;
    }

    /** Call it when the run has ended, before its commit. */
    default void ended(Attempt attempt, Outcome outcome) throws PermanentFailureException {}
}
