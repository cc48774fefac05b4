package dev.driftwood.invocation.home;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Limits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AttemptLivenessTest {
    private final AttemptLiveness attemptLiveness = new AttemptLiveness(0);
    private long second;

    @Test
    void timeSpentOnElectionsCountsTowardsTheLimit() {
        for (int election = 0; election < 4; election++) {
            pass(5, ofSeconds(5L * election), false);
        }
        assertThat(attemptLiveness.timeUsed()).isEqualTo(ofSeconds(20));
    }

    @Test
    void aLongElectionCountsInFull() {
        pass(12, Duration.ZERO, false);
        assertThat(attemptLiveness.timeUsed()).isEqualTo(ofSeconds(12));
    }

    @Test
    void aLongSilenceOfHoldersThatLookWellLeavesTimeToFinish() {
        pass(600, Duration.ZERO, false);
        assertThat(attemptLiveness.timeUsed())
                .isLessThanOrEqualTo(InvocationDeadline.GIVE_UP_AFTER.minus(Limits.MAX_CPU));
    }

    @Test
    void aLongLossOfTheMajorityLeavesTimeToFinish() {
        pass(7, ofSeconds(2), false);
        pass(600, ofSeconds(2), true);
        assertThat(attemptLiveness.timeUsed()).isLessThan(InvocationDeadline.GIVE_UP_AFTER.minus(Limits.MAX_CPU));
    }

    @Test
    void outagesOfTheHomeDoNotAddUp() {
        for (int outage = 0; outage < 3; outage++) {
            Duration logged = attemptLiveness.age();
            pass(7, logged, false);
            pass(5, logged, true);
            pass(1, logged, false);
        }
        assertThat(attemptLiveness.timeUsed()).isLessThan(InvocationDeadline.GIVE_UP_AFTER.minus(Limits.MAX_CPU));
    }

    @Test
    void theTimeStartsAgainAfterAnOutageOfTheHome() {
        pass(7, ofSeconds(15), false);
        pass(5, ofSeconds(15), true);
        pass(2, ofSeconds(17), false);
        assertThat(attemptLiveness.timeUsed()).isEqualTo(AttemptLiveness.AGE_AFTER_OUTAGE.plusSeconds(2));
    }

    @Test
    void aReplicaThatWasOnlyCutOffGivesNoNewTime() {
        pass(7, ofSeconds(10), false);
        pass(1, ofSeconds(10), true);
        for (int logged = 12; logged <= 22; logged += 2) {
            pass(1, ofSeconds(logged), false);
        }
        assertThat(attemptLiveness.timeUsed()).isEqualTo(ofSeconds(22));
    }

    @Test
    void aReplicaThatWasPausedAssumesAnOutageUntilTheLogSaysOtherwise() {
        second = 600;
        pass(1, Duration.ZERO, false);
        assertThat(attemptLiveness.timeUsed()).isLessThan(InvocationDeadline.GIVE_UP_AFTER.minus(Limits.MAX_CPU));

        pass(1, ofSeconds(21), false);
        assertThat(attemptLiveness.timeUsed()).isEqualTo(ofSeconds(21));
    }

    @Test
    void aRestartedReplicaCarriesOnFromTheLogAndAResetSetsTheAgeBack() {
        pass(1, ofSeconds(21), false);
        assertThat(attemptLiveness.timeUsed()).isEqualTo(ofSeconds(21));

        pass(1, Duration.ZERO, false);
        assertThat(attemptLiveness.timeUsed()).isZero();
    }

    private void pass(int seconds, Duration logged, boolean isHomeDown) {
        for (int i = 0; i < seconds; i++) {
            attemptLiveness.see(logged, isHomeDown, ofSeconds(++second).toNanos());
        }
    }
}
