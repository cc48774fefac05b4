package dev.driftwood.invocation.attempt;

/** The ways of committing an invocation that are being compared, chosen by the property {@code driftwood.commits}. */
public enum CommitPath {
    /** Accept, then run. */
    FIRST,
    /** Accept while it runs. */
    PARALLEL,
    /** Accept with the first step, and leave a silent attempt to recovery. */
    PATIENT,
    /** Accept with the first step, and start a silent attempt again at once. */
    LATE,
    /** As that, and run ahead of a blind write. */
    AHEAD;

    public static final CommitPath CHOSEN = valueOf(System.getProperty("driftwood.commits", "LATE"));
}
