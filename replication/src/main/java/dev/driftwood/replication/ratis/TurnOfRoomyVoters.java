package dev.driftwood.replication.ratis;

import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * How long a voter whose disk is full leaves an election to the others. Each one that it wins costs ballast that does not come back, and it
 * then hands the lead over, which can end in another election. So the turn passes only while a voter is silent, who may be the one with room. Thread-safe.
 */
final class TurnOfRoomyVoters {
    private static final Duration LENGTH = RatisSettings.LONGEST_ELECTION_TIMEOUT.multipliedBy(2);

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
        return isAVoterSilent && clock.nanos() - beganAtNanos.getAsLong() >= LENGTH.toNanos();
    }

    synchronized void noteLeader() {
        beganAtNanos = OptionalLong.empty();
    }
}
