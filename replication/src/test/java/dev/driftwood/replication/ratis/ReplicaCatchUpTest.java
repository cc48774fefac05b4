package dev.driftwood.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplicaCatchUpTest {
    private static final long LEADERS_END = 10_000;

    private final VirtualClock clock = new VirtualClock(0);
    private final ReplicaCatchUp.Turn turn = new ReplicaCatchUp.Turn(clock);
    private final ReplicaCatchUp first = farBehind();
    private final ReplicaCatchUp second = farBehind();

    @Test
    void aReplicaWaitsWhileAnotherCatchesUpAndGoesOnIfThatStops() {
        first.awaitTurnFor(1, () -> false);
        assertThat(clock.nanos()).isZero();

        second.awaitTurnFor(1, () -> false);

        assertThat(Duration.ofNanos(clock.nanos())).isBetween(Duration.ofMillis(100), Duration.ofSeconds(1));
    }

    @Test
    void theTurnPassesOnAsSoonAsAReplicaHasCaughtUp() {
        first.awaitTurnFor(1, () -> false);
        first.awaitTurnFor(LEADERS_END, () -> false);

        second.awaitTurnFor(1, () -> false);

        assertThat(clock.nanos()).isZero();
        assertThat(first.isUnderWay()).isFalse();
        assertThat(second.isUnderWay()).isTrue();
    }

    @Test
    void aReplicaThatIsNeededOrHasOnceCaughtUpWaitsForNoOther() {
        var running = new ReplicaCatchUp(turn);
        running.aimAt(5, 5);
        running.aimAt(LEADERS_END, 5);
        first.awaitTurnFor(1, () -> false);

        second.awaitTurnFor(1, () -> true);
        running.awaitTurnFor(6, () -> false);

        assertThat(clock.nanos()).isZero();
    }

    @Test
    void aNodeWaitsForAReplicaOnlyWhileItGetsOn() {
        var leaderless = new ReplicaCatchUp(turn);
        assertThat(leaderless.isUnderWay()).isTrue();

        for (int index = 1; index <= 60; index++) {
            clock.sleep(Duration.ofSeconds(1));
            first.awaitTurnFor(index, () -> false);
        }

        assertThat(first.isUnderWay()).isTrue();
        assertThat(second.isUnderWay()).isFalse();
        assertThat(leaderless.isUnderWay()).isFalse();

        leaderless.aimAt(LEADERS_END, 0);
        assertThat(leaderless.isUnderWay()).isTrue();
    }

    private ReplicaCatchUp farBehind() {
        var replica = new ReplicaCatchUp(turn);
        replica.aimAt(LEADERS_END, 0);
        return replica;
    }
}
