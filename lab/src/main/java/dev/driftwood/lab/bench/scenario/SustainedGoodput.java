package dev.driftwood.lab.bench.scenario;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.cluster.LabNode;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A goodput that holds for five minutes while the objects are read from disk. The lab's corpus would soon be in the page
 * cache, whereas a real one is vast, so every node's objects are evicted throughout.
 */
record SustainedGoodput(BenchmarkCluster rig, double nativeLimit) {
    private static final Duration LENGTH = Duration.ofMinutes(5);
    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(500);

    /** The first rate is this share of the saturated throughput, and each further one this share of the last. */
    private static final double STEP_DOWN = 0.9;

    private static final int MAX_STEPS = 10;
    private static final double AIM_PERCENT = 72;

    Finding run() {
        BenchmarkTrials trials = rig.trials();
        Duration measure = rig.plan().timing().measure();
        double rate = cold(
                        "saturate",
                        measure,
                        () -> trials.closedLoop(rig.traffic(), trials.saturatingClients(), measure))
                .correctPerSecond();
        for (int step = 0; step < MAX_STEPS && rate > 0; step++) {
            rate *= STEP_DOWN;
            // A short run spares five minutes at a rate that has no chance.
            if (coldAt(rate, measure).all().keptUp()) {
                LoadRun run = coldAt(rate, LENGTH);
                if (run.all().keptUp()) {
                    return describe(run);
                }
            }
        }
        return Finding.atLeast("sustained", "no rate held for five minutes", 0, AIM_PERCENT);
    }

    private Finding describe(LoadRun run) {
        var timeline = new Timeline(run);
        int minute = (int) Duration.ofMinutes(1).toSeconds();
        double worstMinute = IntStream.range(0, (int) LENGTH.toMinutes())
                .mapToDouble(i -> timeline.percentOnTime(i * minute, (i + 1) * minute))
                .min()
                .orElseThrow();
        double mebibytes = (double) Objects.requireNonNull(run.usage()).diskReadBytes() / (1 << 20);
        String what =
                "%% of the native limit for five minutes (%.1f/s; %.1f%% on time in the worst minute; %.1f MiB a call from disk)"
                        .formatted(
                                run.correctPerSecond(),
                                worstMinute,
                                mebibytes / run.all().sent());
        return Finding.atLeast("sustained", what, 100 * run.correctPerSecond() / nativeLimit, AIM_PERCENT);
    }

    private LoadRun coldAt(double rate, Duration length) {
        return cold("hold", length, () -> rig.trials().openLoop(rig.traffic(), rate, length));
    }

    private LoadRun cold(String phase, Duration length, Supplier<BenchmarkTrials.Unchecked> load) {
        rig.lab().nodes().forEach(LabNode::evictObjects);
        Deadline end = Deadline.after(length);
        return rig.trials().check("cold, " + phase, Parallel.alongside(load, () -> {
            while (end.pause(EVICTION_INTERVAL)) {
                rig.lab().nodes().forEach(LabNode::evictObjects);
            }
        }));
    }
}
