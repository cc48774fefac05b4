package dev.driftwood.cli.bench;

import dev.driftwood.lab.LabException;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.scenario.TriggerScenario;
import dev.driftwood.lab.bench.scenario.TriggerScenario.Row;
import java.util.EnumSet;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "triggers",
        header = "How soon uploads have their triggered thumbnails, and what a backlog costs callers.",
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {"", "Example:", "  ./driftwood bench triggers --rows uploads"})
public final class TriggersBenchCommand implements Runnable {
    @Option(
            names = "--rows",
            paramLabel = "ROW",
            split = ",",
            defaultValue = "uploads,backlog",
            description = "Default: ${DEFAULT-VALUE}.")
    List<Row> rows;

    @Mixin
    BenchOptions options;

    @Override
    public void run() {
        if (options.hasOwnWeights()) {
            throw new LabException("these triggers make only thumbnails, so here --mix is reference or phones");
        }
        BenchmarkPlan plan = options.plan();
        options.publish(BenchmarkCluster.onLab(
                plan.withMix(plan.mix().withWeights(1, 0, 0, 0)),
                options.cluster(),
                rig -> TriggerScenario.run(rig, EnumSet.copyOf(rows))));
    }
}
