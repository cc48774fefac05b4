package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeadStartsTest {
    private static final Duration THUMBNAIL = Duration.ofMillis(100);

    private final HeadStarts headStarts = new HeadStarts();

    @Test
    void rareResendsDoNotEndThem() {
        send(10, 200, THUMBNAIL);
        assertThat(headStarts.pay()).isTrue();
    }

    @Test
    void norDoManyResendsOfACheapFunction() {
        send(1000, 1, Duration.ofMillis(1));
        assertThat(headStarts.pay()).isTrue();
    }

    @Test
    void theyEndWhileThumbnailsAreOftenRepeatedAndBeginAgainAfterwards() {
        send(1000, 10, THUMBNAIL);
        assertThat(headStarts.pay()).isFalse();

        send(1, 300, THUMBNAIL);
        assertThat(headStarts.pay()).isTrue();
    }

    private void send(int repeats, int newBeforeEach, Duration cpu) {
        for (int i = 0; i < repeats; i++) {
            for (int j = 0; j < newBeforeEach; j++) {
                headStarts.sawNew();
            }
            headStarts.sawRepeat(cpu);
        }
    }
}
