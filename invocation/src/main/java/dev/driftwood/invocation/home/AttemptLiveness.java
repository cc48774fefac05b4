package dev.driftwood.invocation.home;

import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one replica has seen of one unfinished invocation. Its {@link InvocationRecovery} guards it.
 *
 * <p>The invocation's age is the age in the log, plus the time that this replica has seen pass since. Elections and slow
 * commits therefore count against the invocation, as they count against the promised 30 seconds. An outage of the home
 * does not count, because the promised time starts again after it. An attempt that vanishes in an outage does count, since a
 * function that kills its nodes may be the cause of the outage.
 */
final class AttemptLiveness {
    /** The promised 30 s run from a shard's return, and its election and the probe may have used this much of them. */
    static final Duration AGE_AFTER_OUTAGE = Duration.ofSeconds(3);

    /** A home that is silent while its holders are heard may have had its majority all along. So that counts, but the age runs ahead of the log by at most this. */
    private static final long MAX_UNLOGGED_NANOS = Duration.ofSeconds(12).toNanos();

    private static final long RECENT_NANOS = Duration.ofSeconds(1).toNanos();

    /** An outage of the home, with the age that the log could hold at its end. */
    private record Outage(long endedAt, long loggedNanos) {
        /** Replicas notice its end at different moments, and an age that was proposed before it may commit after it. */
        private static final Duration SLACK = Duration.ofSeconds(3);

        boolean isDisprovedBy(long laterLoggedNanos, long now) {
            long counted = Math.max(loggedNanos, AGE_AFTER_OUTAGE.toNanos()) + (now - endedAt);
            return laterLoggedNanos > counted + SLACK.toNanos();
        }

        long nanosUsedSince(long now) {
            return AGE_AFTER_OUTAGE.toNanos() + now - endedAt;
        }
    }

    long heardAt;
    boolean isBeingHandled;
    boolean isAttemptExcused;

    /** Whether it is older than this node, and was still unfinished when this replica first led. */
    boolean precedesRestart;

    /** If so, it has used at least the time for which this replica has heard the other holders, however long their election took. */
    Duration usedSinceRestart = Duration.ZERO;

    private boolean isBeingRetried;
    private boolean hasHomeStalled;
    private long seenAt;
    private long ageNanos;
    private long loggedNanos;
    private long handledAt;
    private @Nullable Outage ofHome;

    AttemptLiveness(long now) {
        heardAt = now;
        seenAt = now;
        handledAt = now - RECENT_NANOS;
    }

    /** For the half that a split has given the invocation to. What the parent was doing about it is not carried on. */
    AttemptLiveness(AttemptLiveness parent) {
        heardAt = parent.heardAt;
        isAttemptExcused = parent.isAttemptExcused;
        precedesRestart = parent.precedesRestart;
        hasHomeStalled = parent.hasHomeStalled;
        seenAt = parent.seenAt;
        ageNanos = parent.ageNanos;
        loggedNanos = parent.loggedNanos;
        handledAt = parent.handledAt;
        ofHome = parent.ofHome;
    }

    void beginHandling() {
        isBeingHandled = true;
        handledAt = seenAt;
    }

    /** Only a new attempt needs time to report. One whose transaction has just been settled has been quiet for long enough. */
    void endHandling(long now) {
        isBeingHandled = false;
        if (isBeingRetried) {
            heardAt = now;
        }
        isBeingRetried = false;
    }

    void beginRetry() {
        isAttemptExcused = false;
        isBeingRetried = true;
    }

    /** A command that is refused at once, as on a full disk, must not be repeated at every review. */
    boolean wasJustHandled() {
        return seenAt - handledAt < RECENT_NANOS;
    }

    /**
     * A replica that was paused or cut off cannot tell whether the others carried on without it, so it assumes an outage.
     * If they did carry on, they have logged more time than it has counted, and it learns that before it can lead.
     */
    void see(Duration logged, boolean isHomeDown, long now) {
        long loggedBefore = loggedNanos;
        loggedNanos = logged.toNanos();
        boolean isReset = loggedNanos < loggedBefore;
        long elapsed = now - seenAt;
        seenAt = now;
        if (isHomeDown || elapsed >= ShardCircuitBreaker.OUTAGE.toNanos()) {
            ageNanos = Math.max(loggedNanos, AGE_AFTER_OUTAGE.toNanos());
            ofHome = new Outage(now, loggedBefore);
        } else {
            long counted = isReset ? 0 : ageNanos + elapsed;
            ageNanos = Math.clamp(counted, loggedNanos, loggedNanos + MAX_UNLOGGED_NANOS);
        }
        hasHomeStalled |= unlogged().compareTo(ShardCircuitBreaker.OUTAGE) >= 0;
        if (ofHome != null && (isReset || ofHome.isDisprovedBy(loggedNanos, now))) {
            ofHome = null;
        }
    }

    /** Whether a silence of its home has used up some of its time. */
    boolean hasHomeStalled() {
        return hasHomeStalled;
    }

    boolean hasSeenOutageOfHome() {
        return ofHome != null;
    }

    /** How long it has been unfinished, leaving out its home's outages. This is what the leader logs. */
    Duration age() {
        return Duration.ofNanos(ageNanos);
    }

    /** How much of the promised time it has used. That starts again after an outage that this replica saw. */
    Duration timeUsed() {
        return Duration.ofNanos(
                Math.max(usedSinceRestart.toNanos(), ofHome == null ? ageNanos : ofHome.nanosUsedSince(seenAt)));
    }

    Duration unlogged() {
        return Duration.ofNanos(ageNanos - loggedNanos);
    }
}
