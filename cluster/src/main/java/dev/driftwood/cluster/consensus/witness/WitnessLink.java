package dev.driftwood.cluster.consensus.witness;

import java.time.Duration;

/**
 * What a {@link ProgressReporter} knows of one witness, or of a node that may become one. At most one testimony is on its
 * way by each route, so a slow witness is sent fewer and never builds up a queue. Guarded by the reporter's lock.
 */
final class WitnessLink {
    /** A call that takes longer than this may have been dropped, so another route is tried meanwhile. */
    static final Duration SLOW_AFTER = Duration.ofMillis(800);

    /** A witness that has failed for this long is replaced, if that can be done. */
    static final Duration SILENT_AFTER = Duration.ofMillis(2500);

    /** A silent node that is no longer called is given another chance after this. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(30);

    final Route direct = new Route();
    final Route relayed = new Route();

    /** The last counter that the witness has confirmed. */
    long confirmed;

    /** Whether the last testimony that it was sent said that it may be left out of the next rounds. */
    boolean isStandby;

    /** Whether its last answer said that it is starved of CPU. It still counts, but is avoided like a silent one. */
    boolean isStarved;

    /** One way to reach the witness. */
    static final class Route {
        private long sentCounter;
        private long sentAt;
        private long confirmedCounter;
        private boolean isBusy;
        private boolean isFailing;
        private long failingSince;

        /** Returns whether to send that round now. If so, {@link #finish} must follow. */
        boolean begin(long counter, long now) {
            if (isBusy || counter <= sentCounter) {
                return false;
            }
            isBusy = true;
            sentCounter = counter;
            sentAt = now;
            return true;
        }

        void finish(boolean wasConfirmed) {
            if (!wasConfirmed && !isFailing) {
                failingSince = sentAt;
            }
            confirmedCounter = wasConfirmed ? sentCounter : confirmedCounter;
            isBusy = false;
            isFailing = !wasConfirmed;
        }

        boolean isWorking(long now) {
            return !isFailing && !(isBusy && now - sentAt > SLOW_AFTER.toNanos());
        }
    }

    boolean isAnswering(long now) {
        return confirmed > 0 && direct.isWorking(now);
    }

    /** The relay is used only while it is needed, so its last answer counts only until a later round goes without it. */
    boolean isAnsweringByEitherRoute(long now) {
        return isAnswering(now)
                || (relayed.confirmedCounter > 0
                        && relayed.confirmedCounter >= direct.sentCounter
                        && relayed.isWorking(now));
    }

    boolean isSilent(long now) {
        return isStarved || (direct.isFailing && now - direct.failingSince >= SILENT_AFTER.toNanos());
    }

    boolean isWorthRemembering(long now) {
        return (isStarved || direct.isFailing) && now - direct.sentAt < FORGOTTEN_AFTER.toNanos();
    }
}
