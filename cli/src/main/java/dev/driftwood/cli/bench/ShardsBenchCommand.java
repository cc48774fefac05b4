package dev.driftwood.cli.bench;

import dev.driftwood.cli.Table;
import dev.driftwood.lab.bench.shards.ShardsBenchmark;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "shards",
        header = "Measure what listings, calls and an idle node cost with ten times the shards.",
        description = "Takes ten minutes, and about half an hour more for each million keys.")
public final class ShardsBenchCommand implements Runnable {
    @Option(names = "--shards", paramLabel = "N", description = "The smaller number of shards. Default: 12.")
    int shards = 12;

    @Option(names = "--keys", paramLabel = "N", description = "How many are stored, in albums of 100. Default: 100000.")
    int keys = 100_000;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement here.")
    @Nullable
    Path json;

    @Override
    public void run() {
        if (shards < 1 || keys < 1) {
            throw new CommandException("--shards and --keys are at least 1");
        }
        Path dir = Checkout.root()
                .resolve("build/bench/shards-" + ProcessHandle.current().pid());
        Map<String, Double> few = ShardsBenchmark.measure(dir, shards, keys);
        Map<String, Double> many = ShardsBenchmark.measure(dir, 10 * shards, keys);
        var table = new Table("", shards + " shards", 10 * shards + " shards", "ratio");
        few.forEach((what, value) -> {
            double other = many.getOrDefault(what, Double.NaN);
            table.add(what, "%.2f".formatted(value), "%.2f".formatted(other), "%.2f".formatted(other / value));
        });
        table.print();
        if (json != null) {
            Json.write(json, Map.of("keys", keys, "by_shards", Map.of(shards, few, 10 * shards, many)));
        }
    }
}
