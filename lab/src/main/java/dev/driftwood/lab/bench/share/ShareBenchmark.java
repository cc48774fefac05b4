package dev.driftwood.lab.bench.share;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.PageCache;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.tooling.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Runs a full node beside a nearly empty one. Each is a cluster by itself, so no round trip hides what a look-up costs.
 *
 * @param dir keeps the filled nodes. If it has them from an earlier run with the same holdings, they are used again
 * @param soak how long the full node runs functions. Records expire after ten minutes of it
 */
public record ShareBenchmark(ClusterSpec spec, Holdings holdings, Duration soak, Path dir, Consumer<String> progress) {
    /** Twelve replicas, whose tiny files are scrubbed as many a second as real ones would be. */
    public static final ClusterSpec USUAL_NODE = ClusterSpec.of(1, 0)
            .withCores(2)
            .withSetting("cluster.shards", "12")
            .withSetting("store.scrub_rate", "1k");

    /** A node's part of 40,000 a second. */
    private static final int INVOCATIONS_PER_SECOND = 67;

    private static final int CLIENTS = 16;
    private static final int FEW = 1000;
    private static final int ROUNDS = 5;
    private static final int WARM_UP_ROUNDS = 2;
    private static final int LOOK_UPS_PER_ROUND = 8000;
    private static final int LOOK_UPS_AT_ONCE = 4;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    /** With several look-ups at a time, since one by one most of the cost is in waking threads.
     * The node's CPU includes whatever it does in the background meanwhile. */
    public record Cost(double meanMicros, double p99Micros, double cpuMicros) {}

    /** The rounds were taken in turns. Each ratio is of the medians. */
    public record Comparison(double waitRatio, double cpuRatio, List<Cost> empty, List<Cost> full) {}

    public record Soak(long succeeded, long refused, double p99Millis, double longestMillis, boolean recordsExpired) {}

    /** @param restartSeconds from starting a killed node, with its tables out of the page cache, until it serves */
    public record Findings(
            long tablesMib,
            Comparison objects,
            Comparison records,
            Soak soak,
            List<Double> restartSeconds,
            long peakResidentMib) {}

    public Findings run() {
        var few = new Holdings(holdings.seed(), FEW, FEW);
        try (LocalCluster small = filled("empty", few);
                LocalCluster large = filled("full", holdings)) {
            var empty = new Holder(small.nodes().getFirst(), few);
            var full = new Holder(large.nodes().getFirst(), holdings);
            var restarts = new ArrayList<Double>();
            restart(empty);
            restarts.add(restart(full));

            // Both are warmed alike, and the full one gets over its start.
            soak(empty, Duration.ofSeconds(10));
            Soak soaked = soak(full, soak);
            progress.accept(soaked.toString());
            Comparison objects = compare(empty, full, Holder::lookUpAnObject);
            Comparison records = compare(empty, full, Holder::lookUpARecord);
            long peak = full.process().peakResidentBytes();
            restarts.add(restart(full));
            soak(full, Duration.ofSeconds(10));
            restarts.add(restart(full));

            var tables = new AtomicLong();
            Folders.forEachFile(
                    tablesOf(full.node()),
                    file -> tables.addAndGet(file.toFile().length()));
            return new Findings(tables.get() >> 20, objects, records, soaked, restarts, peak >> 20);
        }
    }

    private LocalCluster filled(String name, Holdings what) {
        Path folder = dir.resolve("%s-%d-%d-%d".formatted(name, what.seed(), what.objects(), what.records()));
        var cluster = LocalCluster.create(folder, spec);
        if (!Files.exists(folder.resolve("filled"))) {
            progress.accept(
                    "filling a node with %,d objects and %,d records".formatted(what.objects(), what.records()));
            Filling.fillNew(cluster, what);
            cluster.start().deployShippedFunctions("sample");
            cluster.killAll();
            Folders.write(folder.resolve("filled"), new byte[0]);
        }
        return cluster;
    }

    private double restart(Holder holder) {
        holder.node().kill();
        PageCache.evict(tablesOf(holder.node()));
        long start = System.nanoTime();
        holder.node().start();
        holder.awaitService(Deadline.after(PATIENCE));
        double seconds = (double) (System.nanoTime() - start) / 1e9;
        progress.accept("a node with %,d records served %.1f s after its start"
                .formatted(holder.holdings().records(), seconds));
        return seconds;
    }

    /** Each wait is counted from when the invocation was due. */
    private static Soak soak(Holder holder, Duration length) {
        Histogram micros = new ConcurrentHistogram(3);

        var refused = new AtomicLong();
        LoadGenerator.paced(Duration.ofSeconds(1).dividedBy(INVOCATIONS_PER_SECOND), length, CLIENTS, due -> {
            if (holder.invoke()) {
                micros.recordValue(Math.max(0, System.nanoTime() - due.nanoTime()) / 1000);
            } else {
                refused.incrementAndGet();
            }
        });
        return new Soak(
                micros.getTotalCount(),
                refused.get(),
                (double) micros.getValueAtPercentile(99) / 1e3,
                (double) micros.getMaxValue() / 1e3,
                holder.hasForgottenTheFirstPeriod());
    }

    private static Comparison compare(Holder empty, Holder full, Consumer<Holder> lookUp) {
        var ofEmpty = new ArrayList<Cost>();
        var ofFull = new ArrayList<Cost>();
        for (int round = -WARM_UP_ROUNDS; round < ROUNDS; round++) {
            Cost low = cost(empty, lookUp);
            Cost high = cost(full, lookUp);
            if (round >= 0) {
                ofEmpty.add(low);
                ofFull.add(high);
            }
        }
        return new Comparison(
                median(ofFull, Cost::meanMicros) / median(ofEmpty, Cost::meanMicros),
                median(ofFull, Cost::cpuMicros) / median(ofEmpty, Cost::cpuMicros),
                ofEmpty,
                ofFull);
    }

    private static Cost cost(Holder holder, Consumer<Holder> lookUp) {
        var micros = new ConcurrentHistogram(3);
        Duration cpuBefore = holder.process().cpuTime();
        Parallel.forEach(Collections.nCopies(LOOK_UPS_AT_ONCE, holder), _ -> {
            for (int i = 0; i < LOOK_UPS_PER_ROUND / LOOK_UPS_AT_ONCE; i++) {
                long start = System.nanoTime();
                lookUp.accept(holder);
                micros.recordValue((System.nanoTime() - start) / 1000);
            }
        });
        Duration cpu = holder.process().cpuTime().minus(cpuBefore);
        return new Cost(
                micros.getMean(),
                (double) micros.getValueAtPercentile(99),
                (double) cpu.toMillis() * 1000 / LOOK_UPS_PER_ROUND);
    }

    public static double median(List<Cost> rounds, ToDoubleFunction<Cost> figure) {
        return rounds.stream().mapToDouble(figure).sorted().toArray()[rounds.size() / 2];
    }

    private static Path tablesOf(LabNode node) {
        return node.dataDir().resolve("members");
    }
}
