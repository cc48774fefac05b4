package dev.driftwood.cli.bench;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.scenario.OverloadScenario;
import dev.driftwood.lab.bench.scenario.OverloadScenario.Row;
import java.util.EnumSet;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "overload",
        header = "Ten times the capacity, slow disks, a lost node, and a restart under load.",
        description = {"Runs in the reference lab. See docs/benchmarks.md.", ""},
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {"", "Example:", "  ./driftwood bench overload --json results/overload.json"})
public final class OverloadBenchCommand implements Runnable {
    @Option(
            names = "--rows",
            paramLabel = "ROW",
            split = ",",
            defaultValue = "flood,disk,disks,async,downloads,kill,restart",
            description = "Default: ${DEFAULT-VALUE}.")
    List<Row> rows;

    @Mixin
    CapacityOption capacity;

    @Mixin
    BenchOptions options;

    @Override
    public void run() {
        options.publish(BenchmarkCluster.onLab(
                options.plan(),
                options.cluster(),
                rig -> OverloadScenario.run(rig, EnumSet.copyOf(rows), capacity.known())));
    }
}
