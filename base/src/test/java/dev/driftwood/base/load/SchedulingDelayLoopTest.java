package dev.driftwood.base.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.load.AdmissionFlow.Kind;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node of one core that is full of the platform's own work, so that the wait for a thread is the only sign of overload.
 * Its capacity may be far from what the price of a call suggests, as it is on a cold node or a slow machine.
 */
class SchedulingDelayLoopTest {
    private static final AdmissionFlow HEAVY = new AdmissionFlow("heavy", Kind.FUNCTION);
    private static final AdmissionFlow LIGHT = new AdmissionFlow("light", Kind.FUNCTION);
    private static final Duration PRICE = Duration.ofMillis(3);

    /** Each request that is let in waits for a thread this many times, so the delay is that share of the backlog. */
    private static final int HOPS = 15;

    private static final int SMOOTHING_MILLIS = 150;
    private static final int SETTLED_MILLIS = 10_000;
    private static final int END_MILLIS = 30_000;

    private final Queue<Object> admitted = new ArrayDeque<>();
    private long millis;
    private double delayMillis;
    private double backlog;
    private final AdmissionController controller = new AdmissionController(
            1,
            () -> Duration.ofNanos((long) (delayMillis * 1e6)),
            () -> Duration.ofMillis(millis).toNanos());

    @ParameterizedTest
    @ValueSource(ints = {200, 2000})
    void tenTimesAnyCapacityKeepsTheNodeBusyAndItsBacklogShortAndALightFlowUntouched(int perSecond) {
        assertSettled(perSecond, SETTLED_MILLIS);
    }

    @Test
    @ExpectedToFail(
            issue = "A node on crowded cores admits too much before its calls are late",
            with = "seconds of backlog")
    void soDoesTenTimesACapacityOfTwentyCallsASecond() {
        assertSettled(20, SETTLED_MILLIS);
    }

    @Test
    void thatHoldsOnceItsFirstCallsHaveEnded() {
        assertSettled(20, 2 * SETTLED_MILLIS);
    }

    private void assertSettled(int perSecond, int settledMillis) {
        double longestSeconds = 0;
        double done = 0;
        double arriving = 0;
        int refusedOfLight = 0;
        while (++millis <= END_MILLIS) {
            delayMillis += (1000 * backlog / perSecond / HOPS - delayMillis) / SMOOTHING_MILLIS;
            for (arriving += perSecond / 100.0; arriving >= 1; arriving--) {
                var _ = send(HEAVY);
            }
            double served = serve(perSecond / 1000.0);
            if (millis > settledMillis) {
                done += served;
                longestSeconds = Math.max(longestSeconds, backlog / perSecond);
                if (millis % (10_000 / perSecond) == 0 && millis < END_MILLIS - 1000 && !send(LIGHT)) {
                    refusedOfLight++;
                }
            }
        }

        assertThat(1000 * done / (END_MILLIS - settledMillis))
                .as("calls served")
                .isGreaterThan(0.99 * perSecond);
        assertThat(longestSeconds).as("seconds of backlog").isLessThan(perSecond < 100 ? 2 : 0.5);
        assertThat(refusedOfLight).as("refusals of the light flow").isZero();
    }

    private boolean send(AdmissionFlow flow) {
        var call = new Object();
        if (!controller.admit(flow, PRICE, call)) {
            return false;
        }
        admitted.add(call);
        backlog++;
        return true;
    }

    private double serve(double calls) {
        double served = Math.min(backlog, calls);
        backlog -= served;
        while (admitted.size() > Math.ceil(backlog)) {
            controller.release(admitted.remove(), true);
        }
        return served;
    }
}
