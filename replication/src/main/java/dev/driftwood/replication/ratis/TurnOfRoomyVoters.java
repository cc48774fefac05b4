package dev.driftwood.replication.ratis;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.ratis.patches.AdaptiveElectionTimeout;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * How long a voter whose disk is full leaves an election to the others. Each one that it wins costs ballast that does not come back, and it
 * then hands the lead over, which can end in another election. So the turn is longer unless a voter is silent, who may be the one with room. Thread-safe.
 */
final class TurnOfRoomyVoters {
    private static final Duration LENGTH = RatisSettings.LONGEST_ELECTION_TIMEOUT.multipliedBy(2);
    private static final Duration LENGTH_WHILE_ALL_ANSWER = AdaptiveElectionTimeout.WHEN_SLOW.multipliedBy(3);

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
                >= (isAVoterSilent ? LENGTH : LENGTH_WHILE_ALL_ANSWER).toNanos();
    }

    synchronized void noteLeader() {
        beganAtNanos = OptionalLong.empty();
    }
}
