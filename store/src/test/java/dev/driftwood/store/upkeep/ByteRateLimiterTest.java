package dev.driftwood.store.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ByteRateLimiterTest {
    @Test
    void callersQueueAtTheRateAndIdleTimeEarnsNoBurst() {
        ByteRateLimiter throttle = new ByteRateLimiter(() -> 1000);
        long afterAnIdleHour = System.nanoTime() + Duration.ofHours(1).toNanos();

        assertThat(throttle.reserve(500, afterAnIdleHour)).isZero();
        assertThat(throttle.reserve(2000, afterAnIdleHour)).hasMillis(500);
        assertThat(throttle.reserve(1, afterAnIdleHour)).hasMillis(2500);
    }
}
