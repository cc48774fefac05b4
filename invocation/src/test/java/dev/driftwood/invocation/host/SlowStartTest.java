package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowStartTest {

    private long now;
    private final SlowStart slowStart = new SlowStart(() -> now);

    @Test
    void itBeginsWhenTheWarmUpEndsAndItsSurchargeThenFallsToNothing() {
        pass(Duration.ofSeconds(3));
        assertThat(slowStart.hasBegun()).isFalse();

        slowStart.begin();
        pass(Duration.ofMillis(1));
        assertThat(slowStart.hasBegun()).isTrue();
        assertThat(slowStart.surcharge().toMillis()).isEqualTo(299);
        pass(Duration.ofSeconds(5));
        assertThat(slowStart.surcharge().toMillis()).isEqualTo(224);
        pass(Duration.ofSeconds(15));
        assertThat(slowStart.surcharge()).isZero();
        assertThat(slowStart.isCold()).isTrue();
        pass(Duration.ofSeconds(40));
        assertThat(slowStart.isCold()).isFalse();
    }

    @Test
    void aNodeThatNeverWarmsUpServesInTheEndAndIsNotSetBackIfItThenDoes() {
        pass(Duration.ofSeconds(40));
        slowStart.begin();

        assertThat(slowStart.hasBegun()).isTrue();
        assertThat(slowStart.surcharge()).isZero();
    }

    private void pass(Duration time) {
        now += time.toNanos();
    }
}
