package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SpeculationBudgetTest {
    private static final Duration THUMBNAIL = Duration.ofMillis(100);

    private final SpeculationBudget speculation = new SpeculationBudget();

    @Test
    void rareResendsDoNotEndThem() {
        send(10, 200, THUMBNAIL);
        assertThat(speculation.mayStartEarly()).isTrue();
    }

    @Test
    void norDoManyResendsOfACheapFunction() {
        send(1000, 1, Duration.ofMillis(1));
        assertThat(speculation.mayStartEarly()).isTrue();
    }

    @Test
    void theyEndWhileThumbnailsAreOftenRepeatedAndBeginAgainAfterwards() {
        send(1000, 10, THUMBNAIL);
        assertThat(speculation.mayStartEarly()).isFalse();

        send(1, 300, THUMBNAIL);
        assertThat(speculation.mayStartEarly()).isTrue();
    }

    @Test
    void hedgesSpendOnlyWhatEarlyStartsHaveSaved() {
        assertThat(speculation.tryHedge(THUMBNAIL)).isFalse();

        send(1, 60, Duration.ZERO);
        assertThat(speculation.tryHedge(THUMBNAIL)).isTrue();
        assertThat(speculation.tryHedge(THUMBNAIL)).isFalse();
        assertThat(speculation.mayStartEarly()).isTrue();
    }

    @Test
    void overloadEndsHedgesButNotEarlyStarts() {
        send(1, 200, Duration.ZERO);
        speculation.sawOverload();

        assertThat(speculation.tryHedge(THUMBNAIL)).isFalse();
        assertThat(speculation.mayStartEarly()).isTrue();
    }

    private void send(int repeats, int newBeforeEach, Duration cpu) {
        for (int i = 0; i < repeats; i++) {
            for (int j = 0; j < newBeforeEach; j++) {
                speculation.sawNew();
            }
            speculation.sawRepeat(cpu);
        }
    }
}
