package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SchedulingDelayMonitorTest {
    private static final Duration STEP = Duration.ofMillis(10);
    private static final Duration SHORT = Duration.ofMillis(2);
    private static final Duration LONG = Duration.ofMillis(200);

    private final AtomicLong now = new AtomicLong();
    private final AtomicLong lagOfPeers = new AtomicLong();
    private final AtomicLong cpu = new AtomicLong();
    private final SchedulingDelayMonitor schedulingDelayMonitor =
            new SchedulingDelayMonitor(now::get, lagOfPeers::get, cpu::get, this::spin);
    private double cores = 2;
    private double spareCores;

    @Test
    void aNodeThatLagsAloneIsSwampedUntilItCatchesUp() {
        pass(Duration.ofMillis(400), LONG, SHORT);
        assertThat(schedulingDelayMonitor.isSwamped()).isTrue();

        pass(Duration.ofMillis(400), SHORT, SHORT);
        assertThat(schedulingDelayMonitor.isSwamped()).isFalse();
    }

    @Test
    void aClusterThatIsFullEverywhereHasNoSwampedNodes() {
        pass(Duration.ofSeconds(10), LONG, LONG);

        assertThat(schedulingDelayMonitor.recent()).isGreaterThan(LONG.dividedBy(2));
        assertThat(schedulingDelayMonitor.isSwamped()).isFalse();
    }

    @Test
    void burstsDoNotMakeANodeStarved() {
        cores = 0.1;
        for (int burst = 0; burst < 10; burst++) {
            pass(Duration.ofMillis(400), LONG, SHORT);
            pass(Duration.ofSeconds(3), SHORT, SHORT);
            assertThat(schedulingDelayMonitor.isStarved()).isFalse();
        }
    }

    @Test
    void aNodeThatIsSwampedOnAndOffWhileItGetsLittleCpuIsStarvedForAWhile() {
        cores = 0.1;
        for (int round = 0; round < 10; round++) {
            pass(Duration.ofMillis(400), LONG, SHORT);
            pass(Duration.ofMillis(400), SHORT, SHORT);
        }
        pass(Duration.ofSeconds(10), SHORT, SHORT);
        assertThat(schedulingDelayMonitor.isStarved()).isTrue();

        pass(Duration.ofSeconds(30), SHORT, SHORT);
        assertThat(schedulingDelayMonitor.isStarved()).isFalse();
    }

    @Test
    void aNodeKeepsUpOnlySinceItLastLaggedMoreThanItsPeers() {
        pass(Duration.ofSeconds(5), LONG, LONG);
        assertThat(schedulingDelayMonitor.keptUpFor()).isEqualTo(Duration.ofSeconds(5));

        pass(Duration.ofSeconds(1), LONG.dividedBy(4), SHORT);
        assertThat(schedulingDelayMonitor.isSwamped()).isFalse();
        assertThat(schedulingDelayMonitor.keptUpFor()).isZero();
    }

    @Test
    void aProcessThatIsHeldBackAgainAndAgainIsSwampedThoughNoMessageIsSeenToWait() {
        schedulingDelayMonitor.tickedLate(Duration.ofMinutes(1).toNanos());
        pass(STEP, SHORT, SHORT);
        assertThat(schedulingDelayMonitor.isSwamped()).isFalse();

        for (int tick = 0; tick < 4; tick++) {
            schedulingDelayMonitor.tickedLate(LONG.toNanos());
        }
        pass(STEP, SHORT, SHORT);
        assertThat(schedulingDelayMonitor.isSwamped()).isTrue();
    }

    @Test
    void aNodeIsStarvedOnlyIfItLagsAloneWhileItGetsLittleCpu() {
        pass(Duration.ofSeconds(5), LONG, SHORT);
        assertThat(schedulingDelayMonitor.isStarved()).as("busy").isFalse();

        pass(Duration.ofSeconds(5), SHORT, SHORT);
        cores = 0.1;
        pass(Duration.ofSeconds(5), SHORT, SHORT);
        assertThat(schedulingDelayMonitor.isStarved()).as("idle").isFalse();

        pass(Duration.ofSeconds(5), LONG, LONG);
        assertThat(schedulingDelayMonitor.isStarved()).as("on a crowded host").isFalse();

        pass(Duration.ofSeconds(2), LONG, SHORT);
        assertThat(schedulingDelayMonitor.isStarved()).isTrue();
    }

    @Test
    void sheddingItsWorkDoesNotMakeAStarvedNodeWellButGettingCpuDoes() {
        cores = 0.1;
        pass(Duration.ofSeconds(2), LONG, SHORT);

        pass(Duration.ofMinutes(1), Duration.ofMillis(50), SHORT);
        pass(Duration.ofSeconds(20), SHORT, SHORT);
        assertThat(schedulingDelayMonitor.isStarved()).isTrue();
        assertThat(schedulingDelayMonitor.isSwamped()).isTrue();

        spareCores = 1;
        pass(Duration.ofSeconds(5), SHORT, SHORT);
        assertThat(schedulingDelayMonitor.isStarved()).isFalse();
    }

    private void spin(Duration time) {
        cpu.addAndGet((long) (spareCores * (double) time.toNanos()));
    }

    private void pass(Duration time, Duration here, Duration atPeers) {
        for (long step = 0; step < time.dividedBy(STEP); step++) {
            schedulingDelayMonitor.waitedHere(here.toNanos());
            schedulingDelayMonitor.waitedAtPeer(atPeers.toNanos());
            lagOfPeers.set(atPeers.toNanos());
            now.addAndGet(STEP.toNanos());
            cpu.addAndGet((long) (cores * (double) STEP.toNanos()));
            var _ = schedulingDelayMonitor.recent();
        }
    }
}
