package dev.driftwood.lab.bench.scenario;

import static dev.driftwood.lab.bench.scenario.Policies.PULL;
import static dev.driftwood.lab.bench.scenario.Policies.ROUTE;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.load.Tally;
import dev.driftwood.lab.network.LinkRate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adaptive placement against always shipping, always pulling and routing, on shaped racks. See docs/benchmarks.md. */
public final class PlacementScenario {
    private static final LinkRate THIN = LinkRate.parse("100mbit");
    private static final LinkRate USUAL = LinkRate.parse("250mbit");
    private static final LinkRate WIDE = LinkRate.parse("10gbit");
    private static final Map<LinkRate, Double> TIMES_PULL = Map.of(THIN, 4.0, USUAL, 1.8);
    private static final double SHARE_OF_BEST_FIXED = 0.95;
    private static final double MODERATE_LOAD = 0.7;
    private static final double RECOVERED_SHARE = 0.9;
    /** One second holds too few replies to call a rate. */
    private static final int RECOVERY_WINDOW_SECONDS = 4;

    public enum Row {
        SWEEP,
        GOODPUT,
        BYTES,
        SHEETS,
        HEAP,
        CHANGE,
        ARCA
    }

    /**
     * @param rules those under test
     * @param fixed what they are measured against in the sweeps
     */
    public record Choice(
            Set<Row> rows, List<String> rules, List<String> fixed, List<LinkRate> rates, List<LinkRate> goodputRates) {}

    private record Point(String policy, LinkRate rate) {
        @Override
        public String toString() {
            return policy + " at " + rate;
        }
    }

    private final BenchmarkCluster rig;
    private final BenchmarkTrials trials;
    private final Traffic traffic;
    private final Choice choice;
    private final ScenarioReport.Builder report;
    private final Map<Point, List<LoadRun>> saturated = new HashMap<>();

    private PlacementScenario(BenchmarkCluster rig, Choice choice, ScenarioReport.Builder report) {
        this.rig = rig;
        this.trials = rig.trials();
        this.traffic = rig.traffic();
        this.choice = choice;
        this.report = report;
    }

    public static ScenarioReport run(BenchmarkPlan plan, ClusterSpec spec, Choice choice) {
        var report = new ScenarioReport.Builder();
        if (choice.rows().contains(Row.ARCA)) {
            ArcaCase.run(plan, spec, choice.rules(), report);
        }
        if (!Set.of(Row.ARCA).containsAll(choice.rows())) {
            BenchmarkCluster.onLab(plan, spec, rig -> new PlacementScenario(rig, choice, report).runRows());
        }
        return report.build();
    }

    private ScenarioReport.Builder runRows() {
        // A misspelt rule should fail now, and not after the warm-up.
        choice.rules().forEach(rule -> Policies.use(rig, rule));
        // Under pull every node runs every function, so that no rule later meets a node that is still cold.
        Policies.use(rig, PULL);
        rig.warmUp(traffic);
        for (String rule : choice.rules()) {
            Policies.use(rig, rule);
            trials.settle("warm-up of " + rule, traffic, rig.plan().timing().measure());
        }
        for (Row row : choice.rows()) {
            switch (row) {
                case SWEEP -> sweep();
                case GOODPUT -> goodput();
                case BYTES -> bytesAndWaitsAtModerateLoad();
                case SHEETS -> contactSheetsAlone();
                case HEAP -> {
                    rig.lab().setUplink(USUAL);
                    new HeapSweep(rig, choice.rules(), report).run();
                }
                case CHANGE -> uplinksChange();
                case ARCA -> {}
            }
        }
        return report.add(rig);
    }

    /** The rules run both before the fixed policies and after them, so that a cluster's drift favours neither. */
    private void sweep() {
        for (LinkRate rate : choice.rates()) {
            Stream.of(choice.rules(), choice.fixed(), choice.rules().reversed())
                    .flatMap(List::stream)
                    .forEach(policy -> saturate(new Point(policy, rate)));
        }
        report.add(plot(
                "placement-throughput",
                "Saturated throughput, invocations a second",
                false,
                choice.rates(),
                this::throughput));
        report.add(plot(
                "placement-bytes",
                "KiB across racks for each invocation, at saturation",
                true,
                choice.rates(),
                point -> atSaturation(point, LoadRun::bytesAcrossRacks) / 1024));
        for (String rule : choice.rules()) {
            List<Point> points =
                    choice.rates().stream().map(rate -> new Point(rule, rate)).toList();
            for (Point point : points) {
                Double timesPull = TIMES_PULL.get(point.rate());
                if (timesPull != null && choice.fixed().contains(PULL)) {
                    double ratio = throughput(point) / throughput(new Point(PULL, point.rate()));
                    report.add(Finding.atLeast("sweep", point + ", over pull", ratio, timesPull));
                }
            }
            Point worst = Collections.min(points, Comparator.comparingDouble(this::overBestFixed));
            String what = worst + ", its worst rate, over the best fixed policy";
            report.add(Finding.atLeast("sweep", what, overBestFixed(worst), SHARE_OF_BEST_FIXED));
        }
    }

    private double overBestFixed(Point point) {
        return throughput(point)
                / choice.fixed().stream()
                        .mapToDouble(policy -> throughput(new Point(policy, point.rate())))
                        .max()
                        .orElseThrow();
    }

    private void goodput() {
        report.add(plot("placement-goodput", "Goodput, invocations a second", false, choice.goodputRates(), point -> {
            double limit = throughput(point);
            moveTo(point);
            return trials.goodput(point + ", ", traffic, limit)
                    .map(LoadRun::correctPerSecond)
                    .orElse(0.0);
        }));
    }

    private void bytesAndWaitsAtModerateLoad() {
        double rate = MODERATE_LOAD * throughput(new Point(PULL, USUAL));
        LoadRun pull = atRate(new Point(PULL, USUAL), rate);
        for (String rule : choice.rules()) {
            LoadRun run = atRate(new Point(rule, USUAL), rate);
            String where = rule + " at 70% of pull's capacity: ";
            report.add(Finding.atMost(
                    "bytes",
                    where + "bytes across racks, over pull's",
                    run.bytesAcrossRacks() / pull.bytesAcrossRacks(),
                    0.1));
            report.add(
                    Finding.atMost("bytes", where + "p99 wait, over pull's", p99OfAll(run) / p99OfAll(pull), 1 / 3.0));
        }
    }

    private void contactSheetsAlone() {
        Traffic sheets = rig.traffic(rig.plan().mix().withWeights(0, 0, 0, 1));
        ToDoubleFunction<String> sheetsASecond = policy -> {
            moveTo(new Point(policy, USUAL));
            return trials.saturate("sheets, " + policy, sheets).correctPerSecond();
        };
        double route = sheetsASecond.applyAsDouble(ROUTE);
        for (String rule : choice.rules()) {
            report.add(Finding.atLeast(
                    "sheets",
                    rule + " on contact sheets alone, over route",
                    sheetsASecond.applyAsDouble(rule) / route,
                    1.5));
        }
    }

    /**
     * The steady figures come from runs of their own, or a rule that never recovered would match itself. Later stages
     * draw other calls than those runs did, so what is compared is the work done and not the count.
     */
    private void uplinksChange() {
        List<LinkRate> stages = List.of(WIDE, THIN, WIDE);
        int stage = (int) rig.plan().timing().measure().toSeconds();
        var lines = new ArrayList<Plot.Series>();
        for (String rule : choice.rules()) {
            List<Double> steady = stages.stream()
                    .map(rate -> atSaturation(new Point(rule, rate), LoadRun::nativeCores))
                    .toList();
            var timeline = new Timeline(runThrough(rule, stages, stage));
            for (int i = 1; i < stages.size(); i++) {
                report.add(Finding.atMost(
                        "change",
                        "%s: seconds from %s to 90%% of its steady figure at %s"
                                .formatted(rule, stages.get(i - 1), stages.get(i)),
                        secondsToReach(timeline, RECOVERED_SHARE * steady.get(i), i * stage, stage),
                        10));
            }
            lines.add(new Plot.Series(
                    rule,
                    IntStream.range(0, stage * stages.size())
                            .mapToObj(s -> timeline.nativeCores(s, s + 1))
                            .toList()));
            lines.add(new Plot.Series(
                    "when steady",
                    steady.stream()
                            .flatMap(figure -> Collections.nCopies(stage, figure).stream())
                            .toList()));
        }
        report.add(new Plot(
                "placement-change",
                "Work done, in native cores, while the uplinks go through " + stages,
                "seconds",
                Timeline.labels(stage * stages.size()),
                false,
                lines));
    }

    private LoadRun runThrough(String rule, List<LinkRate> stages, int stageSeconds) {
        moveTo(new Point(rule, stages.getFirst()));
        Duration stage = Duration.ofSeconds(stageSeconds);
        long start = System.nanoTime();
        BenchmarkTrials.Unchecked load = Parallel.alongside(
                () -> trials.closedLoop(traffic, trials.saturatingClients(), stage.multipliedBy(stages.size())), () -> {
                    for (int i = 1; i < stages.size(); i++) {
                        Timeline.waitUntil(start, stage.multipliedBy(i));
                        rig.lab().setUplink(stages.get(i));
                    }
                });
        return trials.check(rule + " while the uplinks change", load);
    }

    /** To the end of the first window from which the rest of the stage also averages the target. */
    private static double secondsToReach(Timeline timeline, double target, int begin, int length) {
        return IntStream.rangeClosed(0, length - RECOVERY_WINDOW_SECONDS)
                .filter(s -> timeline.nativeCores(begin + s, begin + s + RECOVERY_WINDOW_SECONDS) >= target
                        && timeline.nativeCores(begin + s, begin + length) >= target)
                .mapToDouble(s -> s + RECOVERY_WINDOW_SECONDS)
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Over every reply, so that a rule cannot shorten its tail by failing slow calls. */
    private static double p99OfAll(LoadRun run) {
        return Tally.Spread.of(run.sends().stream().map(Send::took)).p99();
    }

    /** Measures rate by rate, so that the policies which are compared run next to one another in time. */
    private Plot plot(
            String name, String title, boolean logarithmic, List<LinkRate> rates, ToDoubleFunction<Point> figure) {
        List<Plot.Series> lines = Stream.concat(choice.rules().stream(), choice.fixed().stream())
                .distinct()
                .map(policy -> new Plot.Series(policy, new ArrayList<>()))
                .toList();
        for (LinkRate rate : rates) {
            lines.forEach(line -> line.values().add(figure.applyAsDouble(new Point(line.name(), rate))));
        }
        List<String> labels = rates.stream().map(LinkRate::toString).toList();
        return new Plot(name, title, "each rack's uplink", labels, logarithmic, lines);
    }

    private double throughput(Point point) {
        return atSaturation(point, LoadRun::correctPerSecond);
    }

    /** The mean over the point's runs, of which one is made now if there is none. */
    private double atSaturation(Point point, ToDoubleFunction<LoadRun> figure) {
        return (saturated.containsKey(point) ? saturated.get(point) : saturate(point))
                .stream().mapToDouble(figure).average().orElseThrow();
    }

    private List<LoadRun> saturate(Point point) {
        moveTo(point);
        List<LoadRun> runs = saturated.computeIfAbsent(point, _ -> new ArrayList<>());
        runs.add(trials.saturate(point.toString(), traffic));
        return runs;
    }

    private LoadRun atRate(Point point, double rate) {
        moveTo(point);
        return trials.check(
                point.toString(),
                trials.openLoop(traffic, rate, rig.plan().timing().measure()));
    }

    private void moveTo(Point point) {
        rig.lab().setUplink(point.rate());
        Policies.use(rig, point.policy());
    }
}
