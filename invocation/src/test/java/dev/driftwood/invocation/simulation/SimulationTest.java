package dev.driftwood.invocation.simulation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.invocation.wire.Entry;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Repeat a seed with {@code -Dsimulation.first=SEED -Dsimulation.seeds=1}, or search further with more seeds. */
class SimulationTest {
    private static final int USUAL_SEEDS = 4000;
    private static final long FIRST = Long.getLong("simulation.first", 0);
    private static final long SEEDS = Long.getLong("simulation.seeds", USUAL_SEEDS);

    @ParameterizedTest
    @EnumSource
    void everyPromiseHoldsWhateverFails(Workload workload) {
        long seeds = workload == Workload.SPLITTING ? Math.ceilDiv(SEEDS, 4) : SEEDS;
        Map<String, Long> endings = LongStream.range(FIRST, FIRST + seeds)
                .parallel()
                .boxed()
                .flatMap(seed -> run(seed, workload, Sabotage.NONE).stream())
                .collect(groupingBy(SimulationTest::classify, counting()));
        System.out.println(endings);

        if (seeds >= USUAL_SEEDS) {
            assertThat(endings)
                    .as("the storms reach every way of ending")
                    .containsKeys("succeeded", "recovered", "trap", "timed_out", "replay_diverged", "version_gone")
                    .containsKeys("timed_out after writing", "too_many_attempts");
        }
        if (SEEDS >= USUAL_SEEDS) {
            long succeeded = endings.getOrDefault("succeeded", 0L) + endings.getOrDefault("recovered", 0L);
            assertThat(succeeded)
                    .as("failing everything is no way to pass")
                    .isGreaterThan(endings.values().stream().mapToLong(n -> n).sum() * 2 / 3);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSeedRepeatsItsRun(Workload workload) {
        for (long seed = 0; seed < 20; seed++) {
            assertThat(run(seed, workload, Sabotage.NONE))
                    .extracting(Entry::getWritesList)
                    .isEqualTo(run(seed, workload, Sabotage.NONE).stream()
                            .map(Entry::getWritesList)
                            .toList());
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void aBrokenProtocolIsCaught(Sabotage sabotage) {
        for (Workload workload :
                sabotage.needsSplits() ? EnumSet.of(Workload.SPLITTING) : EnumSet.allOf(Workload.class)) {
            assertThatThrownBy(() -> LongStream.range(0, USUAL_SEEDS).forEach(seed -> run(seed, workload, sabotage)))
                    .isInstanceOf(AssertionError.class)
                    .hasMessageStartingWith("seed ")
                    .satisfies(caught -> System.out.println(sabotage + ": " + caught.getMessage()));
        }
    }

    private static List<Entry> run(long seed, Workload workload, Sabotage sabotage) {
        try {
            return new Simulation(seed, workload, sabotage).run();
        } catch (AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private static String classify(Entry entry) {
        if (!entry.getEnding().hasFault()) {
            return entry.getAttempts() > 1 ? "recovered" : "succeeded";
        }
        return entry.getEnding().getFault().getCode() + (entry.getWritesCount() > 0 ? " after writing" : "");
    }
}
