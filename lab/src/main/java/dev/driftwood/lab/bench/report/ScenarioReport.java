package dev.driftwood.lab.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkConditions;
import dev.driftwood.lab.bench.LoadRun;
import java.util.ArrayList;
import java.util.List;

/** What a benchmark with several rows found: each figure beside its aim, the plots, and every run behind them. */
public record ScenarioReport(
        List<Finding> findings,
        @JsonUnwrapped Totals totals,
        List<Plot> plots,
        List<BenchmarkConditions> conditions,
        List<LoadRun> runs)
        implements Report {
    /** Collects a report while the benchmark runs. */
    public static final class Builder {
        private final List<Finding> findings = new ArrayList<>();
        private final List<Plot> plots = new ArrayList<>();
        private final List<BenchmarkConditions> conditions = new ArrayList<>();
        private final List<LoadRun> runs = new ArrayList<>();

        public void add(Finding finding) {
            findings.add(finding);
        }

        public void add(Plot plot) {
            plots.add(plot);
        }

        /** For a rig that is done, while its cluster still runs. */
        public Builder add(BenchmarkCluster rig) {
            conditions.add(rig.conditions());
            runs.addAll(rig.trials().runs());
            return this;
        }

        public ScenarioReport build() {
            return new ScenarioReport(findings, Totals.of(runs), plots, conditions, runs);
        }
    }

    @Override
    public String figures() {
        var text = new StringBuilder();
        plots.stream()
                .filter(Plot::fitsATable)
                .forEach(plot -> text.append(plot.table()).append('\n'));
        findings.forEach(finding -> text.append(finding.line()));
        return text.toString();
    }
}
