package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.report.Finding;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** A goodput that holds for five minutes. */
record SustainedGoodput(BenchmarkCluster rig, double nativeLimit) {
    private static final Duration LENGTH = Duration.ofMinutes(5);

    private static final double AIM_PERCENT = 72;

    /** Its probes are as long as other rows' whole runs, to spare five minutes at a rate that has no chance. */
    Optional<LoadRun> search(double saturated) {
        return rig.trials()
                .goodput(
                        "sustained, ",
                        rig.traffic(),
                        saturated,
                        rig.plan().timing().measure(),
                        LENGTH);
    }

    Finding describe(Optional<LoadRun> held) {
        return held.map(this::describe)
                .orElse(Finding.atLeast("sustained", "no rate held for five minutes", 0, AIM_PERCENT));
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
}
