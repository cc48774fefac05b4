package dev.driftwood.cli.bench;

import static dev.driftwood.lab.bench.share.ShareBenchmark.median;

import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.lab.bench.share.Holdings;
import dev.driftwood.lab.bench.share.ShareBenchmark;
import dev.driftwood.lab.bench.share.ShareBenchmark.Comparison;
import dev.driftwood.lab.bench.share.ShareBenchmark.Cost;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "share",
        header = "One node with its true share: 450,000 objects and a day of invocation records. Needs root.",
        description = {"Takes about 25 minutes on four cores, and 8 GiB of disk. See docs/benchmarks.md.", ""},
        sortOptions = false,
        abbreviateSynopsis = true)
public final class ShareBenchCommand implements Runnable {
    private static final int FEWEST = 1000;

    @Option(names = "--objects", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int objects = 450_000;

    @Option(names = "--records", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int records = 17_500_000;

    @Option(
            names = "--minutes",
            paramLabel = "N",
            description = "Of running functions. Records expire after 10. Default: 11.")
    double minutes = 11;

    @Option(names = "--seed", paramLabel = "N", description = "Makes the data. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Keep the filled node there, for runs with the same seed.")
    @Nullable
    Path dir;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement there.")
    @Nullable
    Path json;

    @Mixin
    ClusterOptions cluster;

    @Override
    public void run() {
        ClusterSpec spec = cluster.over(ShareBenchmark.USUAL_NODE.withMemory(ByteSize.parse("3g")));
        if (spec.storage() + spec.compute() != 1 || objects < FEWEST || records < FEWEST) {
            throw new CommandException("this takes one node, with at least " + FEWEST + " objects and records");
        }
        Path folder = dir != null
                ? dir
                : Checkout.root()
                        .resolve("build/bench/share-" + ProcessHandle.current().pid());
        var soak = Duration.ofSeconds(Math.round(minutes * 60));
        var found =
                new ShareBenchmark(spec, new Holdings(seed, objects, records), soak, folder, System.err::println).run();
        if (dir == null) {
            Folders.delete(folder);
        }

        System.out.printf(
                "memory   at most %,d MiB resident under a cap of %s, with %,d MiB of tables%n",
                found.peakResidentMib(), spec.memory(), found.tablesMib());
        print("objects", found.objects());
        print("records", found.records());
        System.out.printf(
                "restart  served after %s s (goal: 30)%n",
                found.restartSeconds().stream().map("%.1f"::formatted).toList());
        System.out.printf(
                "soak     %,d succeeded, %,d refused; p99 %.0f ms, longest %.0f ms; the oldest records %s%n",
                found.soak().succeeded(),
                found.soak().refused(),
                found.soak().p99Millis(),
                found.soak().longestMillis(),
                found.soak().recordsExpired() ? "expired" : "have not expired");
        if (json != null) {
            Json.write(json, found);
        }
    }

    private static void print(String what, Comparison costs) {
        System.out.printf(
                "%s  a look-up waits %.0f us against %.0f when empty: %.2f times. CPU %.0f against %.0f: %.2f (goal: 2)%n",
                what,
                median(costs.full(), Cost::meanMicros),
                median(costs.empty(), Cost::meanMicros),
                costs.waitRatio(),
                median(costs.full(), Cost::cpuMicros),
                median(costs.empty(), Cost::cpuMicros),
                costs.cpuRatio());
    }
}
