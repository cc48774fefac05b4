package dev.driftwood.invocation.home;

import java.time.Duration;

/** What one replica has seen of one unfinished invocation. Its {@link Recovery} guards it. */
final class Watch {
    /**
     * The age runs ahead of the log by at most this. So elections count against an invocation's time, as they do against
     * the promise, but a long loss of the majority does not use it up.
     */
    private static final long MAX_UNLOGGED_NANOS = Duration.ofSeconds(12).toNanos();

    long heardAt;
    boolean isBeingHandled;
    boolean wasEvicted;

    private long seenAt;
    private long ageNanos;
    private long loggedNanos;

    Watch(long now) {
        heardAt = now;
        seenAt = now;
    }

    void see(Duration logged, long now) {
        boolean isReprieved = logged.toNanos() < loggedNanos;
        loggedNanos = logged.toNanos();
        long timed = isReprieved ? 0 : ageNanos + (now - seenAt);
        ageNanos = Math.clamp(timed, loggedNanos, loggedNanos + MAX_UNLOGGED_NANOS);
        seenAt = now;
    }

    Duration age() {
        return Duration.ofNanos(ageNanos);
    }

    Duration unlogged() {
        return Duration.ofNanos(ageNanos - loggedNanos);
    }
}
