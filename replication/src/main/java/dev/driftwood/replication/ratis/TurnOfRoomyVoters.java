package dev.driftwood.replication.ratis;

import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * How long a voter whose disk is full leaves an election to the others. Each one that it wins costs ballast that does not come back, and it
 * then hands the lead over, which can end in another election. Thread-safe.
 */
final class TurnOfRoomyVoters {
    /** The one with room may be the one that is gone. */
    private static final Duration WHILE_ONE_IS_SILENT = RatisSettings.LONGEST_ELECTION_TIMEOUT.multipliedBy(2);

    /** By then one with room would have won, even on busy cores. So all are full. */
    private static final Duration WHILE_ALL_ANSWER = Duration.ofSeconds(30);

    private final MonotonicClock clock;
    private OptionalLong beganAtNanos = OptionalLong.empty();

    TurnOfRoomyVoters(MonotonicClock clock) {
        this.clock = clock;
    }

    /** The turn begins with the first question since the replica last led or followed. */
    synchronized boolean hasPassed(boolean isAVoterSilent) {
        if (beganAtNanos.isEmpty()) {
            beganAtNanos = OptionalLong.of(clock.nanos());
        }
        return clock.nanos() - beganAtNanos.getAsLong()
                >= (isAVoterSilent ? WHILE_ONE_IS_SILENT : WHILE_ALL_ANSWER).toNanos();
    }

    synchronized void noteLeader() {
        beganAtNanos = OptionalLong.empty();
    }
}
