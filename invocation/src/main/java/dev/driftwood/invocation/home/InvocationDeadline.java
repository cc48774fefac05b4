package dev.driftwood.invocation.home;

import java.time.Duration;

/** The one deadline of an invocation, and the times that follow from it. */
public final class InvocationDeadline {
    /** An accepted invocation has its outcome within this time of having its majorities. */
    public static final Duration PROMISED_ANSWER = Duration.ofSeconds(30);

    /** Kept back for failing it, which takes one commit, or two if a direct round must be barred, and for telling its client. */
    static final Duration ABORT_RESERVE = Duration.ofSeconds(8);

    /** What is kept back at most while messages wait for threads, and always while those commits need a slow disk. */
    static final Duration SLOW_ABORT_RESERVE = ABORT_RESERVE.multipliedBy(3).dividedBy(2);

    /** One of those commits may take this long on a shard that is starved. */
    static final Duration SLOWEST_COMMIT = PROMISED_ANSWER.dividedBy(3);

    public static final Duration GIVE_UP_AFTER = PROMISED_ANSWER.minus(ABORT_RESERVE);

    /** For one call to a shard. It outlasts an election, and leaves time for several attempts. */
    public static final Duration CALL_PATIENCE = PROMISED_ANSWER.dividedBy(5);

    private InvocationDeadline() {}
}
