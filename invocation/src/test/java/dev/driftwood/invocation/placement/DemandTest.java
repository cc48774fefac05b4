package dev.driftwood.invocation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemandTest {
    @Test
    void holdersThatCallEverythingHotCannotMakeItRememberEverything() {
        var demand = new Demand(() -> 0);
        for (int object = 0; object < 100_000; object++) {
            demand.heard("photos/" + object, 100);
        }

        assertThat(demand.hotObjects()).hasSizeLessThan(10_000);
    }
}
