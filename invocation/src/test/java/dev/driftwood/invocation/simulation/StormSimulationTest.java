package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StormSimulationTest {
    private static final long STORMS = Seeds.COUNT == Seeds.USUAL ? 4000 : Seeds.COUNT;
    private static final Set<String> ENDINGS = new ConcurrentSkipListSet<>();

    @AfterAll
    static void theStormsHaveReachedEveryWayOfEndingButConflict() {
        if (Seeds.COUNT >= Seeds.USUAL && !ENDINGS.isEmpty()) {
            assertThat(ENDINGS)
                    .contains("succeeded", "recovered", "trap", "write_rejected")
                    .contains("timed_out", "too_many_attempts", "disk_full");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ACCEPTED_FIRST", "STARTED_EARLY", "SPLITTING", "ROUTED", "FORKING", "LOCKING", "HELD_BACK"})
    void everyPromiseHoldsWhateverFails(Workload workload) {
        Set<String> steps = new ConcurrentSkipListSet<>();
        Map<String, Long> endings = Seeds.runEach(Seeds.FIRST, STORMS, seed -> {
            var storm = new Storm(seed, workload, Sabotage.NONE);
            storm.homes.reportStepsTo(steps::add);
            return storm;
        });
        System.out.println(workload + ": " + endings);
        ENDINGS.addAll(endings.keySet());
        Seeds.assertMostSucceeded(endings);
        if (Seeds.COUNT >= Seeds.USUAL) {
            assertThat(steps)
                    .as("the storms take every path of a commit, and are turned back on each")
                    .contains("END with changes", "PLAN DIRECT", "PLAN OPEN", "DECIDE", "FINISH")
                    .contains("END with changes denied", "PLAN DIRECT denied", "PLAN OPEN denied", "DECIDE denied");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSeedRepeatsItsRun(Workload workload) {
        Seeds.forEach(0, 20, seed -> assertThat(resultsOf(seed, workload)).isEqualTo(resultsOf(seed, workload)));
    }

    private static List<String> resultsOf(long seed, Workload workload) {
        return Seeds.run(seed, Simulation.of(seed, workload, Sabotage.NONE)).stream()
                .map(entry -> entry.getEnding().getResult() + entry.getWritesList())
                .toList();
    }
}
