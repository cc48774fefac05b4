package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SabotagedSimulationTest {
    private static final int MOST_SEEDS = 4000;

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void aBrokenProtocolIsCaught(Sabotage sabotage) {
        for (Workload workload : sabotage.workloads()) {
            assertThatThrownBy(() -> Seeds.runEach(
                            sabotage.firstSeed(), MOST_SEEDS, seed -> Simulation.of(seed, workload, sabotage)))
                    .isInstanceOf(AssertionError.class)
                    .hasMessageStartingWith("seed ")
                    .satisfies(caught -> System.out.println(sabotage + ": " + caught.getMessage()));
        }
    }
}
