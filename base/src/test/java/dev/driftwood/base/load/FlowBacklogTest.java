package dev.driftwood.base.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Calls here are priced at nothing, so only the bound on the backlog can refuse them. */
class FlowBacklogTest {
    private static final AdmissionFlow FLOW = AdmissionFlow.ofInvocations("thumbnail");
    private static final Duration CONGESTED = Duration.ofMillis(50);

    private long now;

    private Duration lag = CONGESTED;

    private final AdmissionController limiter = new AdmissionController(1, () -> lag, () -> now, _ -> {});

    @Test
    void aBurstIsLetInWhole() {
        assertThat(offer(FLOW, 500)).hasSize(500);
    }

    @Test
    void aColdNodeTakesFewAndThenMoreForEachThatEnds() {
        limiter.beginSlowStart();
        pass(Duration.ofSeconds(30));
        List<Object> first = offer(FLOW, 500);
        assertThat(first).hasSize(4);

        first.forEach(send -> limiter.release(FLOW, send, true));
        assertThat(offer(FLOW, 500)).hasSize(8);
    }

    @Test
    void aColdNodeThatLagsFarTakesOneCallOfAFlowUntilItHasCaughtUp() {
        limiter.beginSlowStart();
        lag = Duration.ofMillis(300);
        assertThat(offer(FLOW, 3)).hasSize(1);
        assertThat(offer(AdmissionFlow.ofInvocations("probe"), 3)).hasSize(1);

        lag = CONGESTED;
        pass(Duration.ofSeconds(5));
        assertThat(offer(AdmissionFlow.ofInvocations("append"), 3)).hasSize(3);
    }

    @Test
    void itTakesFewOfAllFlowsTogetherUntilTheyEndOrAreForgotten() {
        limiter.beginSlowStart();
        lag = Duration.ofMillis(300);
        List<Object> first = offer(FLOW, 1);
        assertThat(admittedOfTenFlows()).isEqualTo(3);

        limiter.release(FLOW, first.getFirst(), true);
        assertThat(admittedOfTenFlows()).isOne();
        pass(Duration.ofSeconds(11));
        assertThat(offer(FLOW, 1)).hasSize(1);
    }

    @Test
    void aStartingNodesBoundRisesOnlyAsCallsEndAndIsLiftedOnceItKeepsUp() {
        limiter.beginSlowStart();
        lag = Duration.ZERO;
        pass(Duration.ofSeconds(5));

        for (int expected : List.of(4, 5, 6, 6, 7)) {
            List<Object> admitted = offer(FLOW, 10_000);
            assertThat(admitted).hasSize(expected);
            admitted.forEach(send -> limiter.release(FLOW, send, true));
        }
        pass(Duration.ofSeconds(15));
        assertThat(offer(FLOW, 10_000)).hasSize(10_000);
    }

    @Test
    void aSendThatLeftNothingRunningOnlyGivesItsPlaceBack() {
        limiter.beginSlowStart();
        offer(FLOW, 500).forEach(send -> limiter.release(FLOW, send, false));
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
        List<Object> overdue = offer(FLOW, 10);
        pass(Duration.ofSeconds(3));
        assertThat(offer(FLOW, 1)).isEmpty();

        overdue.forEach(send -> limiter.release(FLOW, send, true));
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
        limiter.beginSlowStart();
        pass(Duration.ofSeconds(30));
        lag = Duration.ZERO;
        offer(FLOW, 1);
        pass(Duration.ofMillis(20));
        lag = CONGESTED;
        assertThat(offer(FLOW, 100)).hasSize(100);
    }

    @Test
    void invocationsWhoseEndingsWereNeverHeardOfStopCounting() {
        limiter.beginSlowStart();
        offer(FLOW, 4);
        pass(Duration.ofSeconds(11));
        assertThat(offer(FLOW, 500)).hasSize(4);
    }

    @Test
    void aNodeThatHasJustStartedTakesFewBeforeAnyLagShows() {
        limiter.beginSlowStart();
        lag = Duration.ZERO;

        assertThat(offer(FLOW, 500)).hasSize(4);
    }

    @Test
    void aFloodHasNoMoreUnfinishedThanItsFirstMomentsLetInUntilSomeEnd() {
        var verdicts = Stream.generate(() -> limiter.admit(FLOW, Duration.ofMillis(3), new Object()))
                .limit(300)
                .toList();

        assertThat(verdicts.stream().filter(verdict -> verdict.getNow(true))).hasSizeLessThan(100);
    }

    private int admittedOfTenFlows() {
        return IntStream.range(0, 10)
                .map(flow ->
                        offer(AdmissionFlow.ofInvocations("flow " + flow), 3).size())
                .sum();
    }

    private List<Object> offer(AdmissionFlow flow, int sends) {
        return Stream.generate(Object::new)
                .limit(sends)
                .filter(send -> limiter.admit(flow, Duration.ZERO, send).getNow(false))
                .toList();
    }

    private void pass(Duration time) {
        now += time.toNanos();
    }
}
