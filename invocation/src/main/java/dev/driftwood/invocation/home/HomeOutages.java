package dev.driftwood.invocation.home;

import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.Optional;

/**
 * What one replica can tell of its own home's majority. The promised time starts again after the majority was lost, but runs on
 * while the home is merely slow, so mistaking the one for the other would make an outcome late. Its {@link InvocationRecovery}
 * guards it.
 */
final class HomeOutages {

    /**
     * Ages are committed at every step, so a log that stands still for this long is in trouble. It is longer than the slack
     * with which an {@link AttemptLiveness} finds out that only its own replica was cut off.
     */
    private static final Duration STALL = InvocationRecovery.AGE_STEP.multipliedBy(4);

    private final ShardId home;
    private final ShardCircuitBreaker breaker;
    private long logMovedAt;
    private boolean wereHoldersGone;
    private boolean hasAnswered;
    private long holdersSeenAt;
    private long holdersHeardSince;

    HomeOutages(ShardId home, ShardCircuitBreaker breaker, long now) {
        this.home = home;
        this.breaker = breaker;
        holdersSeenAt = now;
        holdersHeardSince = now;
    }

    void inheritFrom(HomeOutages parent) {
        holdersHeardSince = parent.holdersHeardSince;
    }

    void seeLogMove(long now) {
        logMovedAt = now;
    }

    /** A replica that has just started may have missed the loss of the others, and takes that to be so until the home answers. */
    boolean hasAnswered() {
        return hasAnswered;
    }

    void seeAnswer() {
        hasAnswered = true;
    }

    /**
     * Whether the home has lost its majority. Its holders are watched only while its log stands still, and once at first.
     *
     * @param key of one of the invocations whose ages it records, if it has any
     */
    boolean isDown(Optional<KeyHash> key, long now) {
        if (key.isEmpty()) {
            wereHoldersGone = false;
            return false;
        }
        hasAnswered = hasAnswered || breaker.probe(key.get()).commits();
        if (now - logMovedAt < STALL.toNanos()) {
            wereHoldersGone = !hasAnswered;
            return false;
        }
        // Holders that have restarted are heard from some time before they may vote.
        wereHoldersGone |= breaker.holdersLookGone(key.get());
        return !breaker.probe(key.get()).commits() && wereHoldersGone;
    }

    /** For how long this replica has heard most of the holders without a break, or a pause of its own. Ask at every review. */
    Duration timeWithMajority(HashRange range, long now) {
        // The map hears of a split late, and until then has no holders for the new half.
        boolean areGone = range.equals(HashRange.ALL)
                ? breaker.holdersLookGone(home)
                : breaker.holdersLookGone(new KeyHash(range.first()));
        if (areGone || now - holdersSeenAt >= ShardCircuitBreaker.OUTAGE.toNanos()) {
            holdersHeardSince = now;
        }
        holdersSeenAt = now;
        return Duration.ofNanos(now - holdersHeardSince);
    }
}
