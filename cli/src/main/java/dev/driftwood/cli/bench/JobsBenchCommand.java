package dev.driftwood.cli.bench;

import dev.driftwood.lab.bench.scenario.JobScenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "jobs",
        header = "A job of thumbnails, on an idle cluster and beside callers.",
        description = {"Runs in the reference lab. See docs/benchmarks.md.", ""},
        sortOptions = false,
        abbreviateSynopsis = true)
public final class JobsBenchCommand implements Runnable {
    @Mixin
    BenchOptions options;

    @Override
    public void run() {
        options.publish(JobScenario.run(options.plan(), options.cluster()));
    }
}
