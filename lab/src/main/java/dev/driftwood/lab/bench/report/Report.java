package dev.driftwood.lab.bench.report;

import dev.driftwood.lab.bench.BenchmarkConditions;
import java.util.List;

/** What a benchmark found. It is written as JSON. */
public sealed interface Report permits MediaReport, ScenarioReport {
    Totals totals();

    /** One for each cluster that was used. */
    List<BenchmarkConditions> conditions();

    /** The figures, for a terminal. */
    String figures();

    default List<String> nodesThatDied() {
        return conditions().stream()
                .flatMap(each -> each.nodesThatDied().stream())
                .toList();
    }

    default String summary() {
        Totals totals = totals();
        var text = new StringBuilder(figures());
        text.append("%n%d outputs checked, %d wrong. In all runs: %d refused, %d failed, %d unsettled.%n"
                .formatted(
                        totals.outputsChecked(),
                        totals.wrong(),
                        totals.refused(),
                        totals.failed(),
                        totals.unsettled()));
        if (!conditions().stream().allMatch(BenchmarkConditions::steadyAfterWarmUp)) {
            text.append("The nodes were still speeding up when the warm-up ended. Raise --warm-up.\n");
        }
        if (!conditions().stream().allMatch(BenchmarkConditions::loadHadOwnCores)) {
            text.append("The load generator shared cores with the nodes.\n");
        }
        return text.toString();
    }
}
