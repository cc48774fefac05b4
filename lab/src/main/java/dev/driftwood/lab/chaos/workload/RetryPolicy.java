package dev.driftwood.lab.chaos.workload;

import java.time.Duration;

/**
 * How a client resends an invocation, or asks for it, until it has the outcome.
 *
 * @param longestPause the pause doubles from {@code firstPause} up to this
 * @param patience after so long the client leaves, and only the audit learns the outcome
 */
record RetryPolicy(Duration firstPause, Duration longestPause, Duration patience) {
    /** Its patience is longer than any short fault, and the 30 s after it. */
    static final RetryPolicy INSISTENT =
            new RetryPolicy(Duration.ofMillis(250), Duration.ofMillis(250), Duration.ofMinutes(2));

    /** In a long outage, insistent clients would pile up until they were many times the load. */
    static final RetryPolicy BACKING_OFF =
            new RetryPolicy(Duration.ofMillis(250), Duration.ofSeconds(8), Duration.ofSeconds(40));

    Duration pauseAfter(Duration last) {
        Duration doubled = last.multipliedBy(2);
        return doubled.compareTo(longestPause) < 0 ? doubled : longestPause;
    }
}
