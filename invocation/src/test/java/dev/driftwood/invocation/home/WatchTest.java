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
    void whenTwoOutagesOfItsHomeHaveUsedItsTimeItGetsOneLastTry() {
        watch.see(Duration.ZERO, ofSeconds(15).toNanos());
        watch.see(ofSeconds(14), ofSeconds(17).toNanos());
        watch.see(ofSeconds(14), ofSeconds(26).toNanos());
        assertThat(watch.age()).isGreaterThan(Recovery.TIME_LIMIT);
        assertThat(watch.takeLastTry()).as("while the log stands still").isTrue();

        watch.see(ofSeconds(23), ofSeconds(27).toNanos());
        assertThat(watch.takeLastTry()).as("just after it has moved again").isTrue();

        watch.see(ofSeconds(23), ofSeconds(40).toNanos());
        assertThat(watch.takeLastTry()).as("in a third outage").isFalse();
    }

    @Test
    void timeThatRanOutWithAHealthyHomeEarnsNoLastTry() {
        for (int second = 1; second <= 22; second++) {
            watch.see(ofSeconds(second - 1), ofSeconds(second).toNanos());
        }
        assertThat(watch.takeLastTry()).isFalse();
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
