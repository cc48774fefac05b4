package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.load.AdmissionFlow;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogLimiterTest {
    private static final AdmissionFlow FLOW = AdmissionFlow.ofInvocations("thumbnail");
    private static final Duration CONGESTED = Duration.ofMillis(50);

    private long now;
    private long seeds;
    private Duration lag = CONGESTED;
    private boolean isCold;
    private final BacklogLimiter limiter = new BacklogLimiter(() -> lag, () -> isCold, () -> now);

    @Test
    void aBurstIsLetInWhole() {
        assertThat(offer(FLOW, 500)).hasSize(500);
    }

    @Test
    void aColdNodeTakesFewAndThenMoreForEachThatEnds() {
        isCold = true;
        List<SendId> first = offer(FLOW, 500);
        assertThat(first).hasSize(4);

        first.forEach(send -> limiter.remove(send, true));
        assertThat(offer(FLOW, 500)).hasSize(8);
    }

    @Test
    void aColdNodeThatLagsFarTakesFewOfAllFlowsTogetherUntilItHasCaughtUp() {
        isCold = true;
        lag = Duration.ofMillis(300);
        assertThat(offer(FLOW, 3)).hasSize(3);
        assertThat(offer(AdmissionFlow.ofInvocations("probe"), 3)).hasSize(1);
        assertThat(offer(AdmissionFlow.ofInvocations("append"), 3)).isEmpty();

        lag = CONGESTED;
        pass(Duration.ofSeconds(5));
        assertThat(offer(AdmissionFlow.ofInvocations("append"), 3)).hasSize(3);
    }

    @Test
    void aSendThatLeftNothingRunningOnlyGivesItsPlaceBack() {
        isCold = true;
        offer(FLOW, 500).forEach(send -> limiter.remove(send, false));
        assertThat(offer(FLOW, 500)).hasSize(4);
    }

    @Test
    void aFlowWithOverdueInvocationsIsRefusedAndOthersAreNot() {
        offer(FLOW, 100);
        pass(Duration.ofSeconds(3));
        assertThat(offer(FLOW, 100)).isEmpty();
        assertThat(offer(AdmissionFlow.ofInvocations("probe"), 100)).hasSize(100);
    }

    @Test
    void aFloodIsNotLetInWhenTheBacklogHasJustDrained() {
        List<SendId> overdue = offer(FLOW, 10);
        pass(Duration.ofSeconds(3));
        assertThat(offer(FLOW, 1)).isEmpty();

        overdue.forEach(send -> limiter.remove(send, true));
        assertThat(offer(FLOW, 500)).hasSize(14);
    }

    @Test
    void invocationsMayPileUpAtAStalledDiskWhileTheCoresAreIdle() {
        lag = Duration.ofNanos(500_000);
        for (int second = 0; second < 10; second++) {
            assertThat(offer(FLOW, 1000)).hasSize(1000);
            pass(Duration.ofSeconds(1));
        }
    }

    @Test
    void aBurstIsNotRefusedForTheLagThatItCausesItself() {
        isCold = true;
        lag = Duration.ZERO;
        offer(FLOW, 1);
        pass(Duration.ofMillis(20));
        lag = CONGESTED;
        assertThat(offer(FLOW, 100)).hasSize(100);
    }

    @Test
    void invocationsWhoseEndingsWereNeverHeardOfStopCounting() {
        isCold = true;
        offer(FLOW, 4);
        pass(Duration.ofSeconds(11));
        assertThat(offer(FLOW, 500)).hasSize(4);
    }

    private List<SendId> offer(AdmissionFlow flow, int sends) {
        return Stream.generate(() -> new SendId("id", seeds++))
                .limit(sends)
                .filter(send -> limiter.tryAdd(flow, send, Duration.ZERO))
                .toList();
    }

    private void pass(Duration time) {
        now += time.toNanos();
    }
}
