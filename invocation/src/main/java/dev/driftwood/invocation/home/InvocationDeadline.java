package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;

/**
 * The one deadline of an accepted invocation. Its home counts towards it, and its attempts carry it from node to node.
 *
 * <p><b>Why the outcome is on time.</b> Nobody takes a step unless the commands that must then follow are expected to end by the
 * deadline. An attempt asks that before each step that makes failing dearer, and home fails the invocation while that still fits. So
 * the time from acceptance to outcome is at most
 *
 * <pre>
 *   22 s    runs, queues, retries, and all the commands that were foreseen
 *  + 1.5 s  until home notices that an attempt was lost after its last such step
 *  + 5 s    one election in those last commands, or as much again as they take beyond what was expected
 *  + 1.5 s  home's next review, and the gateway's next question
 *  = 30 s
 * </pre>
 */
public record InvocationDeadline(Deadline moment) {
    /** An accepted invocation has its outcome within this time of having its majorities. */
    public static final Duration PROMISED_ANSWER = Duration.ofSeconds(30);

    public static final Duration GIVE_UP_AFTER = Duration.ofSeconds(22);

    /** How long a shard may be silent before a caller stops waiting for it. It outlasts an election. */
    public static final Duration CALL_PATIENCE = PROMISED_ANSWER.dividedBy(5);

    /** The shortest transaction has this many commands. So has the longest, from the one that decides it. */
    public static final int COMMANDS_OF_A_ROUND = 3;

    public static InvocationDeadline after(MonotonicClock clock, Duration timeLeft) {
        return new InvocationDeadline(Deadline.after(clock, timeLeft));
    }

    /**
     * For the last commands, which nothing can cut short. The outcome must be on time even if each waits for most of an entry in flight, which
     * the commands that were timed may not have done.
     */
    public boolean leavesTimeToEndWith(int commands, Duration each) {
        Duration untilPromised = moment.remaining().plus(PROMISED_ANSWER.minus(GIVE_UP_AFTER));
        return leavesTimeFor(commands, each)
                && each.multipliedBy(7L * commands).dividedBy(4).compareTo(untilPromised) < 0;
    }

    public boolean leavesTimeFor(int commands, Duration each) {
        return each.multipliedBy(commands).compareTo(moment.remaining()) < 0;
    }
}
