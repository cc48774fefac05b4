package dev.driftwood.cli.bench;

import dev.driftwood.lab.bench.scenario.ParkedScenario;
import dev.driftwood.lab.host.ByteSize;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "parked",
        header = "Reads stall while more functions arrive than fit in memory. Needs root.",
        description = {"Runs in the reference lab. See docs/benchmarks.md.", ""},
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {"", "Example:", "  ./driftwood bench parked --json results/parked.json"})
public final class ParkedBenchCommand implements Runnable {
    private static final ByteSize SMALL_NODE = ByteSize.parse("1g");

    @Option(
            names = "--calls",
            paramLabel = "N",
            description = "With 256 KiB each, and one of 200 MiB for 400. Default: 20000.")
    int calls = 20_000;

    @Mixin
    BenchOptions options;

    @Override
    public void run() {
        options.publish(ParkedScenario.run(options.plan(), options.cluster(SMALL_NODE), calls));
    }
}
