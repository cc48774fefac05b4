package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import java.time.Duration;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class ResendThrottleTest {
    private static final Duration CLIENTS_PAUSE = Duration.ofMillis(250);

    private final Budget memory = new Budget("held refusals", 100);
    private long now;
    private boolean isCold = true;
    private Duration lag = Duration.ZERO;
    private Duration held = Duration.ZERO;
    private final ResendThrottle pace = new ResendThrottle(() -> isCold, memory, () -> now, time -> held = time);

    @Test
    void insistentClientsCostAColdNodeAnEighthOfTheRefusalsThatTheyCostAWarmOne() {
        int whileCold = refusalsOf(200, Duration.ofSeconds(60));
        isCold = false;

        assertThat(whileCold).isLessThan(refusalsOf(200, Duration.ofSeconds(60)) / 8);
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void aPileUpThatOutlastsTheColdOnFullCoresIsPacedUntilItHasDrained() {
        lag = Duration.ofMillis(50);
        int whileCold = refusalsOf(200, Duration.ofSeconds(60));
        isCold = false;

        assertThat(refusalsOf(200, Duration.ofSeconds(60))).isLessThanOrEqualTo(whileCold);
        now += Duration.ofSeconds(4).toNanos();
        assertThat(refusalsOf(200, Duration.ofSeconds(60))).isGreaterThan(8 * whileCold);
    }

    @Test
    void aFewRefusalsASecondAreNotHeldEvenJustAfterAFlood() {
        refusalsOf(200, Duration.ofSeconds(10));
        now += Duration.ofSeconds(4).toNanos();

        for (int i = 0; i < 100; i++) {
            assertThat(refuse(1)).isZero();
            now += Duration.ofMillis(100).toNanos();
        }
    }

    @Test
    void noneIsHeldForOverTwoSecondsOrWithoutRoomForIt() {
        for (int i = 0; i < 1000; i++) {
            refuse(1);
        }

        assertThat(refuse(1)).isEqualTo(Duration.ofSeconds(2));
        try (var _ = memory.tryTake(100).orElseThrow()) {
            assertThat(refuse(1)).isZero();
        }
    }

    private int refusalsOf(int clients, Duration time) {
        var sends = new PriorityQueue<Long>();
        for (int i = 0; i < clients; i++) {
            sends.add(now);
        }
        long end = now + time.toNanos();
        int refusals = 0;
        while (sends.element() < end) {
            now = sends.remove();
            sends.add(now + refuse(1).plus(CLIENTS_PAUSE).toNanos());
            refusals++;
        }
        return refusals;
    }

    private Duration refuse(long bytes) {
        held = Duration.ZERO;
        pace.await(bytes, () -> lag);
        return held;
    }
}
