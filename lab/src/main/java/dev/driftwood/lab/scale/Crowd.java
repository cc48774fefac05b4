package dev.driftwood.lab.scale;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.check.Report;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.LineFile;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Many node processes on this host, under a {@link Load}. After its first step they crash in turn, and return.
 *
 * @param churn the share of nodes that crash each minute
 */
public record Crowd(ClusterSpec spec, Catalogue catalogue, Traffic traffic, double churn) {
    private static final Duration ABSENCE = Duration.ofSeconds(30);
    private static final int UPLOADS_AT_ONCE = 16;

    /** @param passed no answer was wrong, no node died by itself, and the history, if there is one, keeps every promise */
    public record Findings(int nodes, long foundingSeconds, int crashes, Results results, boolean passed) {}

    public Findings run(Path dir, Consumer<String> progress) {
        try (var cluster = LocalCluster.create(dir.resolve("cluster"), spec);
                var faults = new LineFile<Fault>(dir.resolve(History.FAULTS_FILE))) {
            Instant began = Instant.now();
            cluster.start();
            long founding = Duration.between(began, Instant.now()).toSeconds();
            progress.accept(cluster.nodes().size() + " nodes served after " + founding + " s");
            cluster.deployShippedFunctions("sample", "thumbnail");
            catalogue.stock(cluster.describe().clients(), Part.WHOLE, UPLOADS_AT_ONCE);

            var load = new Load(
                    cluster.describe(), new Load.Plan(catalogue, traffic, Instant.now(), Part.WHOLE), progress);
            List<Deadline> crashes = crashTimes(cluster.nodes().size());
            Results results = Parallel.alongside(() -> load.run(dir), () -> crash(cluster.nodes(), crashes, faults));
            progress.accept(results.checks());

            List<LabNode> dead =
                    cluster.nodes().stream().filter(node -> !node.isRunning()).toList();
            dead.forEach(node -> progress.accept(node.name() + " died; see " + node.logFile()));
            cluster.discard();
            boolean passed = keptPromises(dir, progress) && results.wrong() == 0 && dead.isEmpty();
            return new Findings(cluster.nodes().size(), founding, crashes.size(), results, passed);
        }
    }

    private List<Deadline> crashTimes(int nodes) {
        Duration warmUp = Duration.ofSeconds(traffic.steps().getFirst().seconds());
        double perSecond = churn * nodes / Duration.ofMinutes(1).toSeconds();
        return IntStream.range(0, (int) Math.ceil(
                        perSecond * (double) traffic.length().minus(warmUp).toSeconds()))
                .mapToObj(i -> Deadline.after(warmUp.plusMillis(Math.round(1000 * i / perSecond))))
                .toList();
    }

    private static void crash(List<LabNode> nodes, List<Deadline> times, LineFile<Fault> faults) {
        var victims = new ArrayList<>(nodes);
        Collections.shuffle(victims);
        Parallel.forEach(IntStream.range(0, times.size()).boxed().toList(), turn -> {
            times.get(turn).pause(times.get(turn).remaining());
            LabNode victim = victims.get(turn % victims.size());
            long from = Span.now();
            victim.kill();
            Deadline.after(ABSENCE).pause(ABSENCE);
            victim.start();
            Fault fault = Fault.during(new Span(from, Span.now()), "kill", List.of(victim.name()));
            victim.awaitListening();
            long listening = Span.now();
            victim.awaitReady();
            faults.add(fault.withRestart(listening, Span.now()));
        });
    }

    private boolean keptPromises(Path dir, Consumer<String> progress) {
        if (traffic.recorded() == 0) {
            return true;
        }
        Report report = Report.on(dir);
        progress.accept(report.summary());
        return report.verdict().passed();
    }
}
