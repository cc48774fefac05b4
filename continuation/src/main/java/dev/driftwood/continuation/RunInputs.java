package dev.driftwood.continuation;

import java.time.Instant;

/**
 * All that a function learns other than through effects.
 *
 * @param arguments a JSON text
 * @param seed where its random bytes come from
 * @param time what its clock shows at the start
 * @param pausesAtLooks whether the run yields {@link Effect.Look}, which the function cannot notice
 * @param mayReuse whether the run asks for optional renditions. Otherwise they are declined at once, without an effect
 */
public record RunInputs(String arguments, RandomSeed seed, Instant time, boolean pausesAtLooks, boolean mayReuse) {
    public RunInputs(String arguments, RandomSeed seed, Instant time, boolean pausesAtLooks) {
        this(arguments, seed, time, pausesAtLooks, false);
    }

    /** For a run whose random bytes need not be secret. */
    public RunInputs(String arguments, long seed, Instant time) {
        this(arguments, RandomSeed.predictable(seed), time, false);
    }

    public RunInputs reusing(boolean isOn) {
        return new RunInputs(arguments, seed, time, pausesAtLooks, isOn);
    }
}
