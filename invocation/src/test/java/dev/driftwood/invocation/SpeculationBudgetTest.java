package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpeculationBudgetTest {
    private static final Duration THUMBNAIL = Duration.ofMillis(100);

    private final SpeculationBudget speculation = new SpeculationBudget();

    @Test
    void hedgesSpendOnlyWhatNewCallsHavePaidIn() {
        assertThat(speculation.tryHedge(THUMBNAIL)).isFalse();

        send(60);
        assertThat(speculation.tryHedge(THUMBNAIL)).isTrue();
        assertThat(speculation.tryHedge(THUMBNAIL)).isFalse();
    }

    @Test
    void overloadEndsHedges() {
        send(200);
        speculation.sawOverload();

        assertThat(speculation.tryHedge(THUMBNAIL)).isFalse();
    }

    private void send(int calls) {
        IntStream.range(0, calls).forEach(_ -> speculation.sawNew());
    }
}
