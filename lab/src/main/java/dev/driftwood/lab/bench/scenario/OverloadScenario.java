package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.load.Tally;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;

/** The ordinary mix on bad days: far too much of it, slow disks, a lost node or a cold start. See docs/benchmarks.md. */
public record OverloadScenario(BenchmarkCluster rig, Traffic traffic, double capacity, ScenarioReport.Builder report) {
    private static final int TIMES_CAPACITY = 10;
    private static final double USUAL_LOAD = 0.6;
    private static final int WORST_WINDOW_SECONDS = 10;
    private static final int AFTERMATH_SECONDS = 20;

    public enum Row {
        FLOOD,
        DISK,
        DISKS,
        ASYNC,
        DOWNLOADS,
        KILL,
        RESTART
    }

    /** @param knownCapacity the goodput of the mix, which is searched for if it is not known */
    public static ScenarioReport run(BenchmarkCluster rig, Set<Row> rows, OptionalDouble knownCapacity) {
        rig.warmUp(rig.traffic());
        var scenario = new OverloadScenario(
                rig, rig.traffic(), knownCapacity.orElseGet(rig::capacity), new ScenarioReport.Builder());
        if (rows.contains(Row.FLOOD)) {
            scenario.flood();
        }
        if (rows.contains(Row.DISK)) {
            new SlowDisks(rig, scenario.capacity).one().forEach(scenario.report::add);
        }
        if (rows.contains(Row.DISKS)) {
            new SlowDisks(rig, scenario.capacity).all().forEach(scenario.report::add);
        }
        if (rows.contains(Row.ASYNC)) {
            new SlowDisks(rig, scenario.capacity).async().forEach(scenario.report::add);
        }
        if (rows.contains(Row.DOWNLOADS)) {
            new SlowDisks(rig, scenario.capacity).downloads().forEach(scenario.report::add);
        }
        if (rows.contains(Row.KILL)) {
            new KilledHolder(rig, scenario.capacity).run().forEach(scenario.report::add);
        }
        if (rows.contains(Row.RESTART)) {
            new ColdRestart(rig, scenario.capacity).addTo(scenario.report);
        }
        return scenario.report.add(rig).build();
    }

    private void flood() {
        BenchmarkTrials trials = rig.trials();
        Duration length = rig.plan().timing().measure().multipliedBy(2);
        int seconds = (int) length.toSeconds();
        long start = System.nanoTime();
        List<BenchmarkTrials.Unchecked> loads =
                Parallel.both(() -> trials.openLoop(traffic, TIMES_CAPACITY * capacity, length), () -> {
                    LoadGenerator.waitUntil(start, length);
                    return trials.openLoop(traffic, USUAL_LOAD * capacity, Duration.ofSeconds(AFTERMATH_SECONDS));
                });
        LoadRun flood = trials.check("flood", loads.getFirst());
        var during = new Timeline(flood);
        var after = new Timeline(trials.check("afterwards", loads.getLast()));

        int window = Math.min(WORST_WINDOW_SECONDS, seconds);
        double worst = IntStream.rangeClosed(0, seconds - window)
                .mapToDouble(s -> during.rate(Send::onTime, s, s + window))
                .min()
                .orElseThrow();
        String what = "on-time results in the worst %d s, over the capacity of %.1f/s".formatted(window, capacity);
        report.add(Finding.atLeast("flood", what, worst / capacity, 0.8));
        var refusals = Tally.Spread.of(flood.sends().stream()
                .filter(send -> send.state().equals("refused"))
                .map(Send::took));
        report.add(
                Finding.atMost("flood", "ms for 99% of " + flood.all().refused() + " refusals", refusals.p99(), 100));
        report.add(Finding.atMost(
                "flood",
                "accepted, but without an outcome in their reply",
                (double) flood.all().unsettled(),
                0));
        double recovery = IntStream.range(0, AFTERMATH_SECONDS / 2)
                .filter(s ->
                        after.percentOnTime(s, s + AFTERMATH_SECONDS / 4) >= 95 && after.percentOnTimeFrom(s) >= 95)
                .asDoubleStream()
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
        report.add(Finding.atMost("flood", "seconds until 95% are on time again, at 60% load", recovery, 5));
        report.add(new Plot(
                "overload",
                "Replies a second at ten times the capacity",
                "seconds",
                Timeline.labels(seconds),
                false,
                List.of(
                        during.series("on time", Send::onTime, seconds),
                        during.series("late", send -> send.succeeded() && !send.onTime(), seconds),
                        during.series("refused", send -> send.state().equals("refused"), seconds))));
    }
}
