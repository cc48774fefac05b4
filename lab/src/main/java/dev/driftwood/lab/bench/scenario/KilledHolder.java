package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.load.Balancing;
import dev.driftwood.lab.load.LoadGenerator;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.load.Tally;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.List;

/**
 * The mix at 80% of capacity, while the node that leads the most popular photo's shard is killed and stays down. A
 * client that loses its connection sends the same key to the next node, and its wait runs from its first send.
 */
record KilledHolder(BenchmarkCluster rig, double capacity) {
    private static final double LOAD = 0.8;
    private static final Duration BEFORE = Duration.ofSeconds(5);
    private static final Duration SHAKEN = Duration.ofSeconds(10);
    private static final Duration AFTER = Duration.ofSeconds(10);
    private static final Duration TOLERABLE_WAIT = Duration.ofSeconds(3);
    private static final Duration PROMPT_WAIT = Duration.ofSeconds(1);

    List<Finding> run() {
        if (capacity == 0) {
            throw new CommandException("the cluster kept up at no rate, so it has no capacity; give --capacity");
        }
        String photo = rig.corpus().of(MediaObject.Kind.PHOTO).getFirst().name();
        LabNode victim = rig.lab().node(rig.nodes().getFirst().replicas(photo).leader());
        Traffic traffic = rig.traffic().balanced(Balancing.FAILING_OVER);
        Duration calm = BEFORE.plus(SHAKEN);

        long start = System.nanoTime();
        BenchmarkTrials.Unchecked load =
                Parallel.alongside(() -> rig.trials().openLoop(traffic, LOAD * capacity, calm.plus(AFTER)), () -> {
                    LoadGenerator.waitUntil(start, BEFORE);
                    victim.kill();
                });
        victim.start().awaitReady();
        LoadRun run = rig.trials().check(victim + " is killed", load);

        List<Send> shaken = run.sends().stream()
                .filter(send -> send.ended().compareTo(BEFORE) > 0 && send.due().compareTo(calm) < 0)
                .toList();
        long tolerable = shaken.stream()
                .filter(send -> send.succeeded() && send.took().compareTo(TOLERABLE_WAIT) < 0)
                .count();
        Tally tally = Tally.of(shaken);
        return List.of(
                Finding.atMost(
                        "kill",
                        "failed or unsettled, with %s killed at %.1f/s".formatted(victim, LOAD * capacity),
                        (double) (run.all().failed() + run.all().unsettled()),
                        0),
                Finding.atLeast(
                        "kill",
                        "%% answered within 3 s in the next 10 s (p99 %.0f ms, longest %.0f ms, %d refused)"
                                .formatted(tally.waitMs().p99(), tally.waitMs().max(), tally.refused()),
                        100.0 * (double) tolerable / shaken.size(),
                        99),
                Finding.atLeast(
                        "kill",
                        "% answered within 1 s, in the worst 10 s",
                        new Timeline(run)
                                .worstPercent(
                                        send -> send.succeeded() && send.took().compareTo(PROMPT_WAIT) <= 0,
                                        (int) SHAKEN.toSeconds(),
                                        0,
                                        (int) calm.plus(AFTER).toSeconds()),
                        99),
                Finding.atLeast(
                        "kill",
                        "% on time in the last 10 s",
                        new Timeline(run).percentOnTimeFrom((int) calm.toSeconds()),
                        99));
    }
}
