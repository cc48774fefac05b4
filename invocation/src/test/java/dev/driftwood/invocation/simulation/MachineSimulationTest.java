package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.invocation.simulation.RestoredHolders.Flaw;
import dev.driftwood.invocation.simulation.RestoredHolders.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MachineSimulationTest {
    @Test
    void everyPromiseHoldsWhicheverMachinesFail() {
        Seeds.assertMostSucceeded(Seeds.runEach(
                Seeds.FIRST, Math.ceilDiv(Seeds.COUNT, 4), seed -> new FailingMachines(seed, Sabotage.NONE)));
    }

    @Test
    void entriesThatTheirHoldersWitnessedOutliveTwoOldDisks() {
        List<Outcome> outcomes = runEach(Flaw.NONE, Math.ceilDiv(Seeds.COUNT, 2));

        if (Seeds.COUNT >= Seeds.USUAL) {
            assertThat(outcomes).filteredOn(Outcome::twoForgot).hasSizeGreaterThan(outcomes.size() / 4);
            assertThat(outcomes.stream().mapToInt(Outcome::savedByHolders).sum())
                    .isGreaterThan(
                            outcomes.stream().mapToInt(Outcome::savedByRounds).sum());
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void aFlawInWitnessingByHoldersIsCaught(Flaw flaw) {
        assertThatThrownBy(() -> runEach(flaw, 2000)).hasMessageContaining("saved entries");
    }

    private static List<Outcome> runEach(Flaw flaw, long count) {
        List<Outcome> outcomes = Collections.synchronizedList(new ArrayList<>());
        Seeds.forEach(Seeds.FIRST, count, seed -> {
            try {
                outcomes.add(new RestoredHolders(seed, flaw).run());
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
            }
        });
        return outcomes;
    }
}
