package dev.driftwood.cli.bench;

import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.lab.bench.store.ConcurrentUploads;
import dev.driftwood.lab.bench.store.Failover;
import dev.driftwood.lab.bench.store.IdleCpu;
import dev.driftwood.lab.bench.store.LargeReads;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "store",
        header = "Measure the store: large reads, failover, uploads on little memory, and idling.",
        description = "Takes about four minutes and 12 GiB of disk. The uploads' memory cap needs root.")
public final class StoreBenchCommand implements Runnable {
    enum Figure {
        READS,
        FAILOVER,
        IDLE,
        UPLOADS
    }

    @Mixin
    ClusterOptions cluster;

    @Option(names = "--only", split = ",", paramLabel = "FIGURE", description = "reads, failover, idle or uploads.")
    Set<Figure> only = EnumSet.noneOf(Figure.class);

    @Option(names = "--seed", paramLabel = "N", description = "Makes the data. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement here.")
    @Nullable
    Path json;

    @Override
    public void run() {
        Path dir = Checkout.root()
                .resolve("build/bench/store-" + ProcessHandle.current().pid());
        var benchmark = new StoreBenchmark(cluster.over(StoreBenchmark.USUAL_CLUSTER), dir, seed);
        var report = new LinkedHashMap<String, Object>();
        report.put("seed", seed);
        for (Figure figure : Figure.values()) {
            if (only.isEmpty() || only.contains(figure)) {
                System.out.printf("%-10s", label(figure));
                report.put(label(figure), measure(figure, benchmark));
                if (json != null) {
                    Json.write(json, report);
                }
            }
        }
    }

    private static Object measure(Figure figure, StoreBenchmark benchmark) {
        return switch (figure) {
            case READS -> print(benchmark.largeReads());
            case FAILOVER -> print(benchmark.failover());
            case IDLE -> print(benchmark.idleCpu());
            case UPLOADS -> print(benchmark.concurrentUploads());
        };
    }

    private static LargeReads print(LargeReads reads) {
        System.out.printf("%.0f%% of nginx, with a warm page cache (goal: 70%%)%n", 100 * reads.overNginx());
        printTurns("driftwood", reads.driftwood());
        printTurns("nginx", reads.nginx());
        return reads;
    }

    private static void printTurns(String server, List<LargeReads.Turn> turns) {
        System.out.printf("%12s%-10s MiB/s (busy cores):", "", server);
        turns.forEach(turn -> System.out.printf(" %,6.0f (%.1f)", turn.mibPerSecond(), turn.busyCores()));
        System.out.println();
    }

    private static Failover print(Failover failover) {
        System.out.printf(
                "writes resumed within %.1f s of a leader's death, at worst of %d (goal: 5 s)%n",
                failover.worstSeconds(), failover.seconds().size());
        return failover;
    }

    private static IdleCpu print(IdleCpu idle) {
        System.out.printf("%.1f%% of a core, on the busiest node (goal: under 5%%)%n", idle.worstPercent());
        return idle;
    }

    private static ConcurrentUploads print(ConcurrentUploads uploads) {
        System.out.printf(
                "%d at once of %d MiB saved in %.1f s, with at most %d MiB resident (goal: within 1 GiB)%n",
                uploads.saved(), uploads.mibEach(), uploads.seconds(), uploads.peakResidentMib());
        return uploads;
    }

    private static String label(Figure figure) {
        return figure.name().toLowerCase(Locale.ROOT);
    }
}
