package dev.driftwood.lab.bench.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UsageTest {
    @Test
    void warmingUpAndSpikesAreNoLeakButASteadyRiseIs() {
        assertThat(sampled(at -> Math.min(1000, 20 * at) + (at % 10 == 0 ? 5000 : 0))
                        .levelsOff())
                .isTrue();
        assertThat(sampled(at -> 1000 + 3 * at).levelsOff()).isFalse();
    }

    private static Usage sampled(LongUnaryOperator use) {
        return new Usage(
                "s0",
                Resource.RESIDENT_MIB,
                LongStream.range(0, 180).map(use).boxed().toList());
    }
}
