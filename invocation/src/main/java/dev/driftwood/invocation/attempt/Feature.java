package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import java.util.Optional;
import java.util.function.Supplier;

/** What wraps the runs of an {@link EffectHandler}, which knows nothing more of it. */
public interface Feature {
    Feature NONE = new Feature() {};

    /** Gives what a run starts from. */
    default RunInputs inputs(Attempt attempt, RunInputs usual) {
        return usual;
    }

    /** Gives the first turn of a run that does not start at its function's beginning. This may wait, and that turn must not. */
    default Optional<Supplier<Step>> resumption(Attempt attempt, LoadedFunction function, RunSupervisor supervisor) {
        return Optional.empty();
    }

    /** Gives what answers the run's effects on this node. */
    default EffectAnswerer effects(Attempt attempt, EffectAnswerer inner) {
        return inner;
    }

    /** Call it when the run has ended, before its commit. */
    default void ended(Attempt attempt, Outcome outcome) throws PermanentFailureException {}
}
