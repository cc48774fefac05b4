package dev.driftwood.replication.witness;

import java.time.Duration;

/**
 * What a {@link WitnessReporter} knows of one witness, or of a node that may become one. Each route waits for one
 * testimony at a time, so a slow witness is sent fewer. Guarded by the reporter's lock.
 */
final class WitnessLink {
    /** A call that takes longer than this may have been dropped, so another route is tried meanwhile. */
    static final Duration SLOW_AFTER = Duration.ofMillis(800);

    /** A witness that has failed for this long is marked as absent, if that can be done. A shorter outage holds no restart up for long. */
    static final Duration ABSENT_AFTER = Duration.ofSeconds(30);

    /** A standby is sent the first round after this time, or after {@link #SLOW_AFTER} while it is not answering. */
    private static final Duration STANDBY_INTERVAL = Duration.ofMillis(3800);

    /** A witness that took longer to confirm a round has no sync to spare, and is a witness of up to 18 disks. */
    private static final Duration OVERWORKED_AFTER = Duration.ofMillis(250);

    private static final Duration REST = Duration.ofSeconds(10);

    /** A route goes on without a call that has taken this long, since it may have been dropped. Its answer still counts. */
    private static final Duration GIVEN_UP_AFTER = WitnessProtocol.LEASE.dividedBy(2);

    /** A slow machine answers quickly now and then, and one such answer must not make rounds wait for it. */
    private static final int CALLS_AVERAGED = 4;

    final Route direct = new Route();
    final Route relayed = new Route();

    /** The last round that the witness has confirmed. */
    long confirmed;

    /** Whether its last answer said that it is starved of CPU. It still counts, but is put on standby. */
    boolean isStarved;

    private long absenceCountsFrom;
    private boolean isOverworked;

    /** One way to reach the witness. */
    static final class Route {
        private long sentRound;
        private long sentAt;
        private long confirmedRound;
        private long usualDelay;
        private boolean isBusy;
        private boolean isFailing;

        /** Returns whether to send that round now. If so, {@link #finish} must follow. */
        boolean begin(long round, long now) {
            if (isBusy && now - sentAt >= GIVEN_UP_AFTER.toNanos()) {
                finish(sentRound, false, now);
            }
            if (isBusy || round <= sentRound) {
                return false;
            }
            isBusy = true;
            sentRound = round;
            sentAt = now;
            return true;
        }

        void finish(long round, boolean wasConfirmed, long now) {
            if (round != sentRound) {
                return;
            }
            confirmedRound = wasConfirmed ? sentRound : confirmedRound;
            usualDelay += (now - sentAt - usualDelay) / (usualDelay == 0 ? 1 : CALLS_AVERAGED);
            isBusy = false;
            isFailing = !wasConfirmed;
        }

        /** How long its last few calls took, or the present one has taken if that is longer. */
        long delay(long now) {
            return isBusy ? Math.max(usualDelay, now - sentAt) : usualDelay;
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

    void noteConfirmation(long round, long now) {
        confirmed = Math.max(confirmed, round);
        absenceCountsFrom = now;
        isOverworked = round < direct.sentRound || now - direct.sentAt > OVERWORKED_AFTER.toNanos();
    }

    /** Whether it should be sent only a round that cannot do without it. One that has fallen silent since is looked for as usual. */
    boolean isResting(long now) {
        return isOverworked && now - direct.sentAt < REST.toNanos() && now - absenceCountsFrom < 2 * REST.toNanos();
    }

    /** One that still owes an answer may be the reason why a round is overdue. */
    boolean isQuickAndFree() {
        return !isOverworked && confirmed > 0 && direct.isIdleAndSound();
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
