package dev.driftwood.invocation.home;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Limits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WatchTest {
    private final Watch watch = new Watch(0);

    @Test
    void timeSpentOnElectionsCountsTowardsTheLimit() {
        for (int election = 1; election <= 4; election++) {
            watch.see(ofSeconds(5L * (election - 1)), ofSeconds(5L * election).toNanos());
        }
        assertThat(watch.age()).isEqualTo(ofSeconds(20));
    }

    @Test
    void aLongLossOfTheMajorityLeavesTimeToFinish() {
        watch.see(Duration.ZERO, Duration.ofMinutes(10).toNanos());
        assertThat(watch.age()).isLessThanOrEqualTo(Recovery.TIME_LIMIT.minus(Limits.MAX_CPU));
    }

    @Test
    void aLongLossOfTheMajorityLeavesTimeToFinishForOneThatHadBegun() {
        watch.see(ofSeconds(2), Duration.ofMinutes(10).toNanos());
        assertThat(watch.age()).isLessThan(Recovery.TIME_LIMIT.minusSeconds(10));
    }

    @Test
    void aLongElectionCountsInFull() {
        watch.see(Duration.ZERO, ofSeconds(12).toNanos());
        assertThat(watch.age()).isEqualTo(ofSeconds(12));
    }

    @Test
    void aRestartedReplicaCarriesOnFromTheLogAndResumingSetsTheAgeBack() {
        watch.see(ofSeconds(21), 0);
        assertThat(watch.age()).isEqualTo(ofSeconds(21));

        watch.see(ofSeconds(0), ofSeconds(1).toNanos());
        assertThat(watch.age()).isZero();
    }
}
