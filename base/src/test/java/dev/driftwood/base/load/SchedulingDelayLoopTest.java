package dev.driftwood.base.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node of one core that is full of the platform's own work, so that the wait for a thread is the only sign of overload.
 * Its capacity may be far from what the price of a call suggests, as it is on a cold node or a slow machine.
 */
class SchedulingDelayLoopTest {
    private static final AdmissionFlow HEAVY = AdmissionFlow.ofInvocations("heavy");
    private static final AdmissionFlow LIGHT = AdmissionFlow.ofInvocations("light");
    private static final Duration PRICE = Duration.ofMillis(3);

    /** Each request that is let in waits for a thread this many times, so the delay is that share of the backlog. */
    private static final int HOPS = 15;

    private static final int SMOOTHING_MILLIS = 150;
    private static final int SETTLED_MILLIS = 10_000;
    private static final int END_MILLIS = 30_000;

    private final Queue<Runnable> ticks = new ArrayDeque<>();
    private final Queue<AdmissionFlow> admitted = new ArrayDeque<>();
    private long millis;
    private double delayMillis;
    private double backlog;
    private final AdmissionController controller = new AdmissionController(
            1,
            () -> Duration.ofNanos((long) (delayMillis * 1e6)),
            () -> Duration.ofMillis(millis).toNanos(),
            ticks::add);

    @ParameterizedTest
    @ValueSource(ints = {20, 200, 2000})
    void tenTimesAnyCapacityKeepsTheNodeBusyAndItsBacklogShortAndALightFlowUntouched(int perSecond) {
        double longestSeconds = 0;
        double done = 0;
        double arriving = 0;
        List<CompletableFuture<Boolean>> light = new ArrayList<>();
        while (millis < END_MILLIS) {
            pass(perSecond);
            for (arriving += perSecond / 100.0; arriving >= 1; arriving--) {
                var _ = send(HEAVY);
            }
            double served = Math.min(backlog, perSecond / 1000.0);
            backlog -= served;
            if (millis > SETTLED_MILLIS) {
                done += served;
                longestSeconds = Math.max(longestSeconds, backlog / perSecond);
                if (millis % (10_000 / perSecond) == 0 && millis < END_MILLIS - 1000) {
                    light.add(send(LIGHT));
                }
            }
        }

        assertThat(1000 * done / (END_MILLIS - SETTLED_MILLIS)).isGreaterThan(0.99 * perSecond);
        assertThat(longestSeconds).as("seconds of backlog").isLessThan(perSecond < 100 ? 2 : 0.5);
        assertThat(light).allMatch(verdict -> verdict.getNow(false));
    }

    private CompletableFuture<Boolean> send(AdmissionFlow flow) {
        return controller.admit(flow, PRICE).whenComplete((isAdmitted, _) -> {
            if (isAdmitted) {
                admitted.add(flow);
            }
        });
    }

    private void pass(int perSecond) {
        millis++;
        for (AdmissionFlow flow; (flow = admitted.poll()) != null; backlog++) {
            // Its function finds a core at once, and admission is told so.
            controller.observe(flow, Duration.ZERO, true, PRICE);
        }
        delayMillis += (1000 * backlog / perSecond / HOPS - delayMillis) / SMOOTHING_MILLIS;
        if (millis % AdmissionController.TICK.toMillis() == 0 && !ticks.isEmpty()) {
            ticks.remove().run();
        }
    }
}
