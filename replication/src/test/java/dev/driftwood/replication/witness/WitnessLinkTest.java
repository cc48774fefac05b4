package dev.driftwood.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WitnessLinkTest {
    private long now;
    private long round;

    @Test
    void oneQuickAnswerDoesNotPutASlowWitnessBeforeASteadyOne() {
        assertThat(delayAfter(60, 40, 80, 2)).isGreaterThan(delayAfter(5, 5, 5, 5));
    }

    @Test
    void oneSlowAnswerPutsItBehindAndManyQuickOnesBringItBack() {
        assertThat(delayAfter(4, 4, 4, 60)).isGreaterThan(delayAfter(10, 10));
        assertThat(delayAfter(4, 60, 4, 4, 4, 4)).isLessThan(delayAfter(10, 10));
    }

    private long delayAfter(int... callsMillis) {
        var route = new WitnessLink.Route();
        for (int millis : callsMillis) {
            assertThat(route.begin(++round, now)).isTrue();
            now += Duration.ofMillis(millis).toNanos();
            route.finish(round, true, now);
        }
        return route.delay(now);
    }
}
