package dev.driftwood.invocation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Progress;
import dev.driftwood.invocation.wire.Progress.State;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Times are milliseconds. */
class HedgeRuleTest {
    private static final double USUAL_SHARE = 0.75;

    private HedgeRule rule = new HedgeRule(Duration.ZERO, USUAL_SHARE);
    private Duration usualCpu = Duration.ofMillis(80);

    @Test
    void aHeavyCallThatMakesProgressIsNeverHedged() {
        for (int cpu : new int[] {300, 900, 5000}) {
            for (int age = 400; USUAL_SHARE * (age - 50) < cpu; age += age / 4) {
                int used = (int) (USUAL_SHARE * (age - 50));
                assertThat(hedges(age, State.COMPUTES, used, cpu - used, USUAL_SHARE, 0))
                        .isFalse();
            }
        }
    }

    @Test
    void aCallOnASlowNodeIsHedgedAtTheFirstLookUnlessItIsNearlyDone() {
        assertThat(hedges(400, State.COMPUTES, 50, 150, 0.15, 0)).isTrue();
        assertThat(hedges(1200, State.COMPUTES, 170, 30, 0.15, 0)).isFalse();
    }

    @Test
    void aSlowCallThatWillBeOnTimeIsLeftAlone() {
        assertThat(hedges(400, State.COMPUTES, 40, 30, 0.12, 0)).isFalse();
    }

    @Test
    void aCallThatWaitsIsHedgedUnlessCallsWaitEverywhere() {
        assertThat(hedges(400, State.WAITS, 1, 200, USUAL_SHARE, 350)).isTrue();

        rule = new HedgeRule(Duration.ofMillis(300), USUAL_SHARE);
        assertThat(hedges(400, State.WAITS, 1, 200, USUAL_SHARE, 350)).isFalse();
    }

    @Test
    void aForkIsHedgedOnlyOnceItsTasksHaveTakenFarLongerThanUsual() {
        usualCpu = Duration.ofMillis(250);

        assertThat(hedges(650, State.AWAITS_TASKS, 1, 20, USUAL_SHARE, 600)).isFalse();
        assertThat(hedges(1050, State.AWAITS_TASKS, 1, 20, USUAL_SHARE, 1000)).isTrue();
    }

    @Test
    void aSlowCommitIsNotHedgedAndALostAttemptIs() {
        assertThat(hedges(2000, State.CANNOT_BE_OVERTAKEN, 200, 20, USUAL_SHARE, 1700))
                .isFalse();
        assertThat(rule.isWorthHedging(Progress.getDefaultInstance(), Duration.ofMillis(550), usualCpu))
                .isTrue();
    }

    private boolean hedges(int age, State state, int cpuUsed, int cpuLeft, double share, int lost) {
        Progress first = Progress.newBuilder()
                .setState(state)
                .setCpuUsedNanos(1_000_000L * cpuUsed)
                .setCpuLeftNanos(1_000_000L * cpuLeft)
                .setCpuShare((float) share)
                .setLostNanos(1_000_000L * lost)
                .build();
        return rule.isWorthHedging(first, Duration.ofMillis(age), usualCpu);
    }
}
