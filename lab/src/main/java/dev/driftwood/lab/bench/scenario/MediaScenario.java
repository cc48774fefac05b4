package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkConditions;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.CallCost;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.MediaReport;
import dev.driftwood.lab.bench.report.Totals;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.load.Tally;
import dev.driftwood.tooling.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The main job, against the same codecs built natively. See docs/goodput.md. */
public final class MediaScenario {
    /** Metadata aside, a warm cluster reads nothing from disk. One cold object is megabytes. */
    private static final long WARM_DISK_BYTES_FOR_A_SEND = 64 * 1024;

    /** As a share of the native limit. */
    private static final double LOW_LOAD = 0.08;

    public enum Row {
        GUEST,
        OUTSIDE,
        PLATFORM,
        QUIET,
        GOODPUT,
        SUSTAINED,
        FIRST,
        KILL,
        /** It comes last, because it leaves intermediates on. */
        ONCE
    }

    private final BenchmarkCluster rig;
    private final BenchmarkTrials trials;
    private final Traffic traffic;
    private final double nativeCpuMs;
    private final double nativeLimit;
    private final List<Finding> findings = new ArrayList<>();
    private @Nullable LoadRun saturated;
    private @Nullable CallCost cost;
    private @Nullable LoadRun held;
    private double goodput = Double.NaN;

    private MediaScenario(BenchmarkCluster rig) {
        this.rig = rig;
        trials = rig.trials();
        traffic = rig.traffic();
        nativeCpuMs = rig.meanNativeCpu().toNanos() / 1e6;
        nativeLimit = rig.conditions().cores() * 1000 / nativeCpuMs;
    }

    /**
     * @param knownCapacity the goodput of the mix, which the kill needs and otherwise searches for
     * @param costRate at which a call's cost is measured, if not at saturation
     */
    public static MediaReport run(
            BenchmarkCluster rig, Set<Row> rows, OptionalDouble knownCapacity, OptionalDouble costRate) {
        return new MediaScenario(rig).run(rows, knownCapacity, new PlatformCost(rig, costRate));
    }

    private MediaReport run(Set<Row> rows, OptionalDouble knownCapacity, PlatformCost platform) {
        if (!rows.equals(Set.of(Row.ONCE))) {
            rig.warmUp(traffic);
        }
        for (Row row : rows) {
            findings.addAll(
                    switch (row) {
                        case GUEST -> List.of(guestOverNative());
                        case OUTSIDE -> {
                            cost = platform.count();
                            yield PlatformCost.describe(cost);
                        }
                        case PLATFORM -> List.of(platform.sample());
                        case QUIET -> atLowLoad();
                        case GOODPUT ->
                            List.of(Finding.atLeast(
                                    "goodput", "% of the native limit", 100 * goodput() / nativeLimit, 72));
                        case SUSTAINED -> List.of(sustained());
                        case FIRST -> new FirstCalls(rig).run();
                        case ONCE -> new DecodeOnce(rig).run();
                        case KILL -> new KilledHolder(rig, knownCapacity.orElseGet(this::goodput)).run();
                    });
        }
        List<LoadRun> runs = trials.runs();
        if (runs.stream().anyMatch(run -> run.all().reused() > 0)) {
            throw new CommandException("this cluster shared work between calls; goodput is measured with reuse = off");
        }
        List<BenchmarkConditions> conditions = List.of(rig.conditions());
        LoadRun headline = held == null ? runs.getLast() : held;
        int cores = conditions.getFirst().cores();
        return new MediaReport(
                goodput,
                goodput / cores,
                headline.stolenCores() / cores,
                nativeLimit,
                goodput / nativeLimit,
                saturated == null ? Double.NaN : saturated.correctPerSecond(),
                nativeCpuMs,
                pageCacheIn(headline),
                cost,
                findings,
                Totals.of(runs),
                conditions,
                runs);
    }

    /** At saturation, since the native build too was timed with every core busy. */
    private Finding guestOverNative() {
        Tally thumbnails = Tally.of(saturated().sends().stream()
                .filter(send -> send.succeeded() && send.call().function().equals("thumbnail"))
                .toList());
        String what = "a thumbnail's guest CPU over native (%.1f ms, %.1f ms)"
                .formatted(thumbnails.guestCpuMs(), thumbnails.nativeCpuMs());
        return Finding.atMost("guest", what, thumbnails.guestCpuMs() / thumbnails.nativeCpuMs(), 1.35);
    }

    /** Its figure is the report's goodput, in place of a shorter run's. */
    private Finding sustained() {
        var sustained = new SustainedGoodput(rig, nativeLimit);
        Optional<LoadRun> found = sustained.search(saturated().correctPerSecond());
        setGoodput(found);
        return sustained.describe(found);
    }

    private void setGoodput(Optional<LoadRun> found) {
        held = found.orElse(null);
        goodput = found.map(LoadRun::correctPerSecond).orElse(0.0);
    }

    private List<Finding> atLowLoad() {
        LoadRun run = trials.check(
                "low load",
                trials.openLoop(
                        traffic, LOW_LOAD * nativeLimit, rig.plan().timing().measure()));
        Tally sheets = run.byFunction().get("contact_sheet");
        Tally thumbnails = run.byFunction().get("thumbnail");
        return sheets == null || thumbnails == null
                ? List.of(waitOverGuestCpu(run))
                : List.of(waitOverGuestCpu(run), sheetOverThumbnail(sheets, thumbnails));
    }

    private static Finding sheetOverThumbnail(Tally sheets, Tally thumbnails) {
        double sheetMs = sheets.waitMs().p50();
        double thumbnailMs = thumbnails.waitMs().p50();
        String what = "a sheet's median wait over a thumbnail's (%.1f ms, %.1f ms; %d sheets)"
                .formatted(sheetMs, thumbnailMs, sheets.succeeded());
        return Finding.atMost("quiet", what, sheetMs / thumbnailMs, 2);
    }

    /** The median of each call's own ratio. One that did not succeed counts as infinite. */
    private Finding waitOverGuestCpu(LoadRun run) {
        double[] ratios = run.sends().stream()
                .mapToDouble(send -> send.succeeded()
                        ? (double) send.took().toNanos()
                                / (double) send.guestCpu().toNanos()
                        : Double.POSITIVE_INFINITY)
                .sorted()
                .toArray();
        String what = "median wait over guest CPU at %.1f/s (medians: wait %.1f ms, guest %.1f ms)"
                .formatted(
                        LOW_LOAD * nativeLimit,
                        run.all().waitMs().p50(),
                        Tally.Spread.of(run.sends().stream().map(Send::guestCpu))
                                .p50());
        return Finding.atMost("quiet", what, ratios.length == 0 ? Double.NaN : ratios[ratios.length / 2], 1.2);
    }

    private LoadRun saturated() {
        if (saturated == null) {
            saturated = trials.saturate("saturate", traffic);
        }
        return saturated;
    }

    private double goodput() {
        if (Double.isNaN(goodput)) {
            setGoodput(trials.goodput("", traffic, saturated().correctPerSecond()));
        }
        return goodput;
    }

    private static String pageCacheIn(LoadRun run) {
        if (run.usage() == null) {
            return "unknown";
        }
        return run.usage().diskReadBytes()
                        <= WARM_DISK_BYTES_FOR_A_SEND * run.all().sent()
                ? "warm"
                : "cold";
    }
}
