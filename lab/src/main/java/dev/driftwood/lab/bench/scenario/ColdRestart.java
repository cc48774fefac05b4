package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.load.Send;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every node is killed and started again, and meets 80% of the capacity as soon as all of them listen. The clients ignore
 * health checks, so a node that is not ready has to protect itself.
 */
record ColdRestart(BenchmarkCluster rig, double capacity) {
    private static final double LOAD = 0.8;
    private static final int SECONDS = 60;
    private static final int WINDOW_SECONDS = 10;

    void addTo(ScenarioReport.Builder report) {
        List<LabNode> nodes = rig.lab().nodes();
        rig.lab().killAll();
        long start = System.nanoTime();
        Parallel.forEach(nodes, node -> node.start().awaitListening());
        double untilListening = (double) (System.nanoTime() - start) / 1e9;
        BenchmarkTrials.Unchecked load =
                rig.trials().openLoop(rig.traffic(), LOAD * capacity, Duration.ofSeconds(SECONDS));
        nodes.forEach(LabNode::awaitReady);
        LoadRun run = rig.trials().check("every node restarts", load);

        var timeline = new Timeline(run);
        double untilSteady = IntStream.rangeClosed(0, SECONDS - WINDOW_SECONDS)
                .filter(second -> timeline.worstPercent(Send::onTime, WINDOW_SECONDS, second, SECONDS) >= 99)
                .asDoubleStream()
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
        report.add(timeline.failedOrLate("restart"));
        report.add(Finding.atMost(
                "restart",
                "succeeded but not on time, of %d (the longest took %.0f ms; %d were refused)"
                        .formatted(
                                run.all().succeeded(),
                                run.all().waitMs().max(),
                                run.all().refused()),
                (double) (run.all().succeeded() - run.all().onTime()),
                0));
        report.add(Finding.atMost(
                "restart",
                "seconds from the start until 99%% of %.1f/s are on time in every 10 s (%.1f s to listen)"
                        .formatted(LOAD * capacity, untilListening),
                untilListening + untilSteady,
                30));
        report.add(new Plot(
                "restart",
                "Replies a second after every node has restarted",
                "seconds",
                Timeline.labels(SECONDS),
                false,
                List.of(
                        timeline.series("on time", Send::onTime, SECONDS),
                        timeline.series("late", send -> send.succeeded() && !send.onTime(), SECONDS),
                        timeline.series("refused", send -> send.state().equals("refused"), SECONDS))));
    }
}
