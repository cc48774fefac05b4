package dev.driftwood.replication.witness;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ProgressReporter} knows of one witness, or of a node that may become one. At most one testimony is on its
 * way by each route, so a slow witness is sent fewer and never builds up a queue. Guarded by the reporter's lock.
 */
final class WitnessLink {
    /** A call that takes longer than this may have been dropped, so another route is tried meanwhile. */
    static final Duration SLOW_AFTER = Duration.ofMillis(800);

    /** A witness that has failed for this long is marked as absent, if that can be done. A shorter outage holds no restart up for long. */
    static final Duration ABSENT_AFTER = Duration.ofSeconds(30);

    /** A standby is sent the first round after this time, or after {@link #SLOW_AFTER} while it is not answering. */
    private static final Duration STANDBY_INTERVAL = Duration.ofMillis(3800);

    private static final Duration SHORTEST_TIMEOUT = WitnessProtocol.LEASE.dividedBy(2);

    private static final Duration BETWEEN_RENEWALS =
            WitnessProtocol.LEASE.dividedBy(2).plus(LeaseRenewal.INTERVAL);

    final Route direct = new Route();
    final Route relayed = new Route();

    /** The last round that the witness has confirmed. */
    long confirmed;

    /** Whether its last answer said that it is starved of CPU. It still counts, but is put on standby. */
    boolean isStarved;

    private long absenceCountsFrom;

    /** One way to reach the witness. */
    static final class Route {
        private long sentRound;
        private long sentAt;
        private long confirmedRound;
        private long lastDelay;
        private boolean isBusy;
        private boolean isFailing;

        private @Nullable Long renewedAt;

        private Duration timeout = SHORTEST_TIMEOUT;

        /** Returns whether to send that round now. If so, {@link #finish} must follow. */
        boolean begin(long round, long now) {
            if (isBusy || round <= sentRound) {
                return false;
            }
            long allowed = isOnlySlow(now) ? 3 * lastDelay : 0;
            timeout = Duration.ofNanos(
                    Math.clamp(allowed, SHORTEST_TIMEOUT.toNanos(), WitnessProtocol.LONGEST_ROUND.toNanos()));

            isBusy = true;
            sentRound = round;
            sentAt = now;
            return true;
        }

        /** For the call that has just begun. A lost call holds up its route for this long, and a slow one that outlasts it is wasted. */
        Duration timeout() {
            return timeout;
        }

        void finish(boolean wasConfirmed, long now) {
            confirmedRound = wasConfirmed ? sentRound : confirmedRound;
            lastDelay = now - sentAt;
            isBusy = false;
            isFailing = !wasConfirmed;
        }

        /** How long the last call took, or the present one has taken if that is longer. */
        long delay(long now) {
            return isBusy ? Math.max(lastDelay, now - sentAt) : lastDelay;
        }

        /** Whether the witness has just renewed the lease, so that it is its disk that holds a call up, and not this route. */
        boolean isOnlySlow(long now) {
            return renewedAt != null && now - renewedAt < BETWEEN_RENEWALS.toNanos();
        }

        boolean isIdleAndSound() {
            return !isFailing && !isBusy;
        }

        boolean isWorking(long now) {
            return !isFailing && !(isBusy && now - sentAt > SLOW_AFTER.toNanos());
        }
    }

    WitnessLink(long now) {
        absenceCountsFrom = now;
    }

    /** The witness has answered a renewal that began then. */
    void noteRenewal(long beganAt) {
        direct.renewedAt = beganAt;
    }

    void noteConfirmation(long round, long now) {
        confirmed = Math.max(confirmed, round);
        absenceCountsFrom = now;
    }

    /** A disk without a lease may itself be the one that is cut off. */
    void excuseAbsenceUntil(long now) {
        absenceCountsFrom = now;
    }

    boolean isAbsent(long now) {
        return direct.isFailing && now - absenceCountsFrom >= ABSENT_AFTER.toNanos();
    }

    boolean isDueAsStandby(long now) {
        Duration interval = isAnswering(now) ? STANDBY_INTERVAL : SLOW_AFTER;
        return now - direct.sentAt >= interval.toNanos();
    }

    boolean isAnswering(long now) {
        return confirmed > 0 && direct.isWorking(now);
    }

    /** The relay is used only while it is needed, so its last answer counts only until a later round goes without it. */
    boolean isAnsweringByEitherRoute(long now) {
        return isAnswering(now)
                || (relayed.confirmedRound > 0 && relayed.confirmedRound >= direct.sentRound && relayed.isWorking(now));
    }
}
