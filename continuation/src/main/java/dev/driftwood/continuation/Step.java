package dev.driftwood.continuation;

/** What came of running a function until it could go no further by itself. */
public sealed interface Step {
    /** The function waits for the answer to an effect. Whoever holds {@code rest} must resume or close it. */
    record Yielded(Effect effect, Continuation rest) implements Step {
        /** For a restored copy, before it is given the answer to its original's effect. One that is elsewhere is closed. */
        public Yielded requireAt(Effect pending) {
            if (!effect.equals(pending)) {
                rest.close();
                throw new IllegalStateException("it was captured at " + pending + ", but is restored at " + effect);
            }
            return this;
        }
    }

    /** The function ended. Its memory has been given back. */
    record Finished(Outcome outcome, ResourceUsage usage) implements Step {}

    /** The {@link RunSupervisor} ended this run. That says nothing about the function, which may be run again. */
    enum Abandoned implements Step {
        OUT_OF_BUDGET,
        CANCELLED
    }
}
