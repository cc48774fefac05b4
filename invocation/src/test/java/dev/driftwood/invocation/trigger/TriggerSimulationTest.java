package dev.driftwood.invocation.trigger;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.invocation.trigger.TriggerSimulation.Breakage;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TriggerSimulationTest {
    private static final long FIRST = Long.getLong("simulation.first", 1);
    private static final long SEEDS = Long.getLong("simulation.seeds", 500);

    @Test
    void eachVersionIsActedOnExactlyOnce() {
        seeds().forEach(seed -> assertThatCode(new TriggerSimulation(seed, Breakage.NONE)::run)
                .as("seed %d", seed)
                .doesNotThrowAnyException());
    }

    @Test
    void alsoWhenItsInvocationsWaitForShards() {
        seeds().forEach(seed -> assertThatCode(new TriggerSimulation(seed, Breakage.NONE).withOutages()::run)
                .as("seed %d", seed)
                .doesNotThrowAnyException());
    }

    @Test
    void aLatePurgeOfANewTriggersEventsLetsNoTwoInvocationsOfAnObjectOverlap() {
        new TriggerSimulation(88_000_659, Breakage.NONE).run();
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void aBreakageIsNoticed(Breakage breakage) {
        assertThatThrownBy(() -> seeds().forEach(seed -> new TriggerSimulation(seed, breakage).run()))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("write");
    }

    private static LongStream seeds() {
        return LongStream.range(FIRST, FIRST + SEEDS);
    }
}
