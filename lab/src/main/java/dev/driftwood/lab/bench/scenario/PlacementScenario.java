package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.network.LinkRate;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Adaptive placement against always shipping, always pulling and routing, on shaped racks. See docs/benchmarks.md. */
public final class PlacementScenario {
    private static final String PULL = "pull";
    private static final Map<LinkRate, Double> TIMES_PULL =
            Map.of(LinkRate.parse("100mbit"), 4.0, LinkRate.parse("250mbit"), 1.8);
    private static final double SHARE_OF_BEST_FIXED = 0.95;

    /**
     * @param rules those under test
     * @param fixed what they are measured against
     */
    public record Choice(List<String> rules, List<String> fixed, List<LinkRate> rates) {}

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
    private final ScenarioReport.Builder report = new ScenarioReport.Builder();
    private final Map<Point, List<LoadRun>> saturated = new HashMap<>();

    private PlacementScenario(BenchmarkCluster rig, Choice choice) {
        this.rig = rig;
        this.trials = rig.trials();
        this.traffic = rig.traffic();
        this.choice = choice;
    }

    public static ScenarioReport run(BenchmarkCluster rig, Choice choice) {
        var scenario = new PlacementScenario(rig, choice);
        scenario.warmUp();
        scenario.sweep();
        return scenario.report.add(rig).build();
    }

    private void warmUp() {
        // A misspelt rule should fail now, and not after the warm-up.
        choice.rules().forEach(this::use);
        // Under pull every node runs every function, so that no rule later meets a node that is still cold.
        use(PULL);
        rig.warmUp(traffic);
        for (String rule : choice.rules()) {
            use(rule);
            trials.settle("warm-up of " + rule, traffic, rig.plan().timing().measure());
        }
    }

    /** The rules run both before the fixed policies and after them, so that a cluster's drift favours neither. */
    private void sweep() {
        for (LinkRate rate : choice.rates()) {
            Stream.of(choice.rules(), choice.fixed(), choice.rules().reversed())
                    .flatMap(List::stream)
                    .forEach(policy -> saturate(new Point(policy, rate)));
        }
        report.add(plot("placement-throughput", "Saturated throughput, invocations a second", false, this::throughput));
        report.add(plot(
                "placement-bytes",
                "KiB across racks for each invocation, at saturation",
                true,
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

    private Plot plot(String name, String title, boolean logarithmic, ToDoubleFunction<Point> figure) {
        List<Plot.Series> lines = Stream.concat(choice.rules().stream(), choice.fixed().stream())
                .distinct()
                .map(policy -> new Plot.Series(
                        policy,
                        choice.rates().stream()
                                .map(rate -> figure.applyAsDouble(new Point(policy, rate)))
                                .toList()))
                .toList();
        List<String> labels = choice.rates().stream().map(LinkRate::toString).toList();
        return new Plot(name, title, "each rack's uplink", labels, logarithmic, lines);
    }

    private double throughput(Point point) {
        return atSaturation(point, LoadRun::correctPerSecond);
    }

    /** The mean over the point's runs. */
    private double atSaturation(Point point, ToDoubleFunction<LoadRun> figure) {
        return saturated.getOrDefault(point, List.of()).stream()
                .mapToDouble(figure)
                .average()
                .orElseThrow();
    }

    private void saturate(Point point) {
        rig.lab().setUplink(point.rate());
        use(point.policy());
        saturated.computeIfAbsent(point, _ -> new ArrayList<>()).add(trials.saturate(point.toString(), traffic));
    }

    /** The policy is switched on the running nodes. A restart would cost minutes, and would compile the codecs differently. */
    private void use(String policy) {
        Parallel.forEach(
                rig.nodes(),
                node -> node.send("PUT", "/v1/node/placement", BodyPublishers.ofString(policy))
                        .orThrow());
    }
}
