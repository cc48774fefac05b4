package dev.driftwood.cli.bench;

import dev.driftwood.cli.Table;
import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.lab.bench.soak.SoakBenchmark;
import dev.driftwood.lab.bench.soak.Usage;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "soak",
        header = "Deploy and call many functions for an hour, and fail if any node keeps growing. Needs root.",
        description = {"Runs on three nodes of 8 cores and 3 GiB. See docs/benchmarks.md.", ""},
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {"", "Example:", "  ./driftwood bench soak --json results/soak.json"})
public final class SoakBenchCommand implements Runnable {
    @Option(names = "--minutes", paramLabel = "N", description = "Default: 60.")
    int minutes = 60;

    @Option(names = "--functions", paramLabel = "N", description = "Each is deployed three times. Default: 500.")
    int functions = 500;

    @Option(names = "--rate", paramLabel = "N", description = "Calls a second. Default: 500.")
    int rate = 500;

    @Option(names = "--dir", paramLabel = "DIR", description = "For the cluster. Default: a new one in build/bench.")
    Path dir = Checkout.root()
            .resolve("build/bench/soak-" + ProcessHandle.current().pid());

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every sample here.")
    @Nullable
    Path json;

    @Mixin
    ClusterOptions cluster;

    @Override
    public void run() {
        if (minutes < 1 || functions < 1 || rate < 1) {
            throw new CommandException("--minutes, --functions and --rate must each be at least 1");
        }
        var report = new SoakBenchmark(Duration.ofMinutes(minutes), functions, rate, System.err::println)
                .run(dir.toAbsolutePath(), cluster.over(SoakBenchmark.USUAL_CLUSTER));
        if (json != null) {
            Json.write(json, report);
        }
        System.out.printf(
                "%d deployments and %d calls, all answered rightly, with %d refusals%n",
                report.deployments(), report.calls(), report.refusals());
        var table = new Table("NODE", "RESOURCE", "FIRST THIRD", "MIDDLE", "LAST", "GROWTH", "PEAK");
        for (Usage usage : report.usage()) {
            table.add(
                    usage.node(),
                    usage.resource(),
                    usage.medianOfThird(0),
                    usage.medianOfThird(1),
                    usage.medianOfThird(2),
                    "%+.1f%%".formatted(100 * usage.growth()),
                    Collections.max(usage.samples()));
        }
        table.print();
        if (!report.shortfalls().isEmpty()) {
            throw new CommandException(String.join("; ", report.shortfalls()));
        }
    }
}
