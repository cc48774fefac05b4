package dev.driftwood.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TurnOfRoomyVotersTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final TurnOfRoomyVoters turn = new TurnOfRoomyVoters(clock);

    @Test
    void aFullDiskStandsSoonerIfAVoterIsSilent() {
        assertThat(turn.hasPassed(true)).isFalse();

        clock.sleep(Duration.ofSeconds(10));
        assertThat(turn.hasPassed(false)).isFalse();
        assertThat(turn.hasPassed(true)).isTrue();

        turn.noteLeader();
        assertThat(turn.hasPassed(true)).isFalse();
    }

    @Test
    void aFullDiskStandsAtLastThoughAllVotersAnswer() {
        var _ = turn.hasPassed(false);

        clock.sleep(Duration.ofHours(1));

        assertThat(turn.hasPassed(false)).as("after an hour without a leader").isTrue();
    }
}
