package dev.driftwood.cli.bench;

import dev.driftwood.base.Deadline;
import dev.driftwood.cli.Table;
import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.lab.bench.calls.CallsBenchmark;
import dev.driftwood.lab.bench.calls.CallsBenchmark.Cost;
import dev.driftwood.lab.bench.calls.CallsBenchmark.Row;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "calls",
        header = "Measure what a trivial call, a small put and a small GET cost the cluster.",
        description = "Takes about five minutes. Its six nodes need two cores each to get the optimising compiler.")
public final class CallsBenchCommand implements Runnable {
    private static final ClusterSpec USUAL_CLUSTER =
            ClusterSpec.of(6, 0).withCores(2).withSetting("cluster.shards", "24");
    private static final Duration WARMING_TURN = Duration.ofSeconds(2);

    @Mixin
    ClusterOptions cluster;

    @Option(names = "--rate", paramLabel = "N", description = "Requests a second for each node. Default: 33.")
    int rate = 33;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Default: 180.")
    int warmUpSeconds = 180;

    @Option(names = "--measure", paramLabel = "SECONDS", description = "For each row. Default: 15.")
    int measureSeconds = 15;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement here.")
    @Nullable
    Path json;

    @Override
    public void run() {
        if (rate < 1 || measureSeconds < 1 || warmUpSeconds < 0) {
            throw new CommandException("--rate and --measure are at least 1, and --warm-up at least 0");
        }
        Path dir = Checkout.root()
                .resolve("build/bench/calls-" + ProcessHandle.current().pid());
        ClusterSpec spec = cluster.over(USUAL_CLUSTER);
        Map<String, Cost> costs = new StoreBenchmark(spec, dir, 0)
                .on(spec, lab -> measure(new CallsBenchmark(lab.deployShippedFunctions("sample"))));
        var table = new Table("", "CPU, ms", "JIT, ms", "median, ms", "p99, ms", "requests", "switches");
        costs.forEach((row, cost) -> table.add(
                row,
                "%.2f".formatted(cost.cpuMs()),
                "%.2f".formatted(cost.jitMs()),
                "%.1f".formatted(cost.medianMs()),
                "%.1f".formatted(cost.p99Ms()),
                "%.1f".formatted(cost.peerRequests()),
                "%.0f".formatted(cost.switches())));
        table.print();
        if (json != null) {
            Json.write(json, costs);
        }
    }

    /** The rate rises during the first half of the warm-up, since cold nodes would refuse all of it. */
    private Map<String, Cost> measure(CallsBenchmark benchmark) {
        Duration warmUp = Duration.ofSeconds(warmUpSeconds);
        for (Deadline warm = Deadline.after(warmUp); !warm.hasPassed(); ) {
            double share = Math.clamp(2 - 2.0 * warm.remainingNanos() / warmUp.toNanos(), 0.1, 1);
            for (Row row : Row.values()) {
                var _ = benchmark.measure(row, share * rate, WARMING_TURN);
            }
        }
        var costs = new LinkedHashMap<String, Cost>();
        for (Row row : Row.values()) {
            costs.put(
                    row.name().toLowerCase(Locale.ROOT),
                    benchmark.measure(row, rate, Duration.ofSeconds(measureSeconds)));
        }
        return costs;
    }
}
