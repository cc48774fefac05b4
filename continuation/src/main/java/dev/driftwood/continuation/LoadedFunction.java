package dev.driftwood.continuation;

import java.lang.foreign.MemorySegment;

/** A prepared module that is ready to run in this process, any number of times at once. Keep it: it warms up. */
public interface LoadedFunction {
    /** Runs the function until its first effect or its end. Call it on a {@link GuestThread}. */
    Step start(RunInputs inputs, Limits limits, RunSupervisor supervisor);

    /**
     * Rebuilds a continuation from exactly the bytes that {@link Continuation#encodeTo} wrote, which are only
     * borrowed. It runs no guest code, so any thread may call it.
     *
     * @return the same pending effect with its continuation, or {@link Step.Abandoned#OUT_OF_BUDGET}
     */
    Step restore(ContinuationBytes encoded, RunSupervisor supervisor) throws InvalidContinuationException;

    default Step restore(MemorySegment encoded, RunSupervisor supervisor) throws InvalidContinuationException {
        return restore(ContinuationBytes.of(encoded), supervisor);
    }

    /**
     * Like {@link #restore}, but as a run with other inputs. The caller must have checked that they give the same answer to
     * each of the encoded run's {@linkplain ResourceUsage#looks looks}.
     *
     * @throws InvalidContinuationException also if the function has seen its time or its randomness
     */
    Step restoreForAnother(MemorySegment encoded, RunInputs inputs, RunSupervisor supervisor)
            throws InvalidContinuationException;

    /** About how much memory it keeps while it is loaded, on and off the heap. That leaves out its runs. */
    default long footprintBytes() {
        return 0;
    }

    /**
     * Frees its idle sandboxes now, and its code and initial image as soon as the runs in progress have ended. This is
     * always safe: a later start or restore loads the function for that run alone, within its budget.
     */
    default void unload() {}
}
