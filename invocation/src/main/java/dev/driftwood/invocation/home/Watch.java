package dev.driftwood.invocation.home;

import dev.driftwood.cluster.liveness.ShardCircuitBreaker;
import java.time.Duration;

/** What one replica has seen of one unfinished invocation. Its {@link Recovery} guards it. */
final class Watch {
    /**
     * The age runs ahead of the log by at most this. So elections count against an invocation's time, as they do against
     * the promise, but a long loss of the majority does not use it up.
     */
    private static final long MAX_UNLOGGED_NANOS = Duration.ofSeconds(12).toNanos();

    /** A log that has stood still for the whole of the promised time had no majority, so less of that counts. */
    private static final long OUTAGE_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long MAX_UNLOGGED_IN_AN_OUTAGE_NANOS =
            Duration.ofSeconds(8).toNanos();

    private static final long RECENT_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long STALL_NANOS = ShardCircuitBreaker.OUTAGE.toNanos();

    /** Short, because a log may also stall while it has a majority, and the promised time is then still running. */
    private static final long LAST_TRY_NANOS = Duration.ofSeconds(4).toNanos();

    long heardAt;
    boolean isBeingHandled;
    boolean wasEvicted;

    private long seenAt;
    private long ageNanos;
    private long loggedNanos;
    private long loggedAt;
    private int intents = -1;
    private long intendedAt;
    private long lastTryEndsAt;
    private boolean hasBegunLastTry;

    Watch(long now) {
        heardAt = now;
        seenAt = now;
        loggedAt = now;
        intendedAt = now - RECENT_NANOS;
        lastTryEndsAt = now;
    }

    void seeIntents(int count, long now) {
        intendedAt = intents >= 0 && count > intents ? now : intendedAt;
        intents = count;
    }

    /** Whether its last intent is so new that the write has had no time to stall. */
    boolean hasJustIntended() {
        return seenAt - intendedAt < RECENT_NANOS;
    }

    void see(Duration logged, long now) {
        boolean isResumed = logged.toNanos() < loggedNanos;
        if (logged.toNanos() != loggedNanos) {
            loggedAt = seenAt;
        }
        loggedNanos = logged.toNanos();
        long lead = now - loggedAt > OUTAGE_NANOS ? MAX_UNLOGGED_IN_AN_OUTAGE_NANOS : MAX_UNLOGGED_NANOS;
        long timed = isResumed ? 0 : ageNanos + (now - seenAt);
        ageNanos = Math.clamp(timed, loggedNanos, loggedNanos + lead);
        seenAt = now;
        if (isLogStalled() && !hasBegunLastTry) {
            lastTryEndsAt = now + LAST_TRY_NANOS;
        }
    }

    /**
     * For an invocation whose time has run out: whether that is because its home's log has been standing still, until a moment
     * ago or until now. If so it may try for a little longer, but only once.
     */
    boolean takeLastTry() {
        hasBegunLastTry |= !isLogStalled();
        return lastTryEndsAt - seenAt > 0;
    }

    private boolean isLogStalled() {
        return seenAt - loggedAt >= STALL_NANOS;
    }

    Duration age() {
        return Duration.ofNanos(ageNanos);
    }

    Duration unlogged() {
        return Duration.ofNanos(ageNanos - loggedNanos);
    }
}
