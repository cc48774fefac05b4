package dev.driftwood.lab.bench.age;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Totals;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.tooling.CommandException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Runs the main job on a node that has many outputs and on one that has none, in turns, so that both meet the same noise. */
final class AgedLoad {
    private static final ClusterSpec CLUSTER =
            ClusterSpec.of(1, 0).withSetting("cluster.shards", "12").withSetting("reuse", "off");
    private static final int SOURCES = 20;
    private static final int ROUNDS = 5;
    private static final Duration ROUND = Duration.ofSeconds(10);
    private static final Duration WARM_UP = Duration.ofMinutes(1);

    /** Waits are compared at this share of the empty node's throughput. */
    private static final double USUAL_LOAD = 0.6;

    private AgedLoad() {}

    static List<Finding> measure(Path dir, int count, long seed) {
        return BenchmarkCluster.onLab(
                plan(dir, "empty", seed),
                CLUSTER,
                empty -> BenchmarkCluster.onLab(plan(dir, "aged", seed), CLUSTER, aged -> {
                    NodeClient client = aged.lab().client();
                    var outputs = new NumberedObjects(seed, AgeBenchmark.OUTPUT_BYTES, false);
                    Retrying.untilOk(WARM_UP, () -> client.createBucket(StoreBenchmark.BUCKET));
                    outputs.put(client, 0, count);
                    outputs.verify(client, count);
                    return compare(empty, aged, count + " outputs");
                }));
    }

    private static List<Finding> compare(BenchmarkCluster empty, BenchmarkCluster aged, String row) {
        List.of(empty, aged).forEach(rig -> rig.warmUp(rig.traffic()));
        double[] throughput = new double[ROUNDS];
        double[] tail = new double[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            double ofEmpty = throughputOf(empty);
            throughput[round] = throughputOf(aged) / ofEmpty;
            tail[round] = p99Of(aged, USUAL_LOAD * ofEmpty) / p99Of(empty, USUAL_LOAD * ofEmpty);
        }
        Arrays.sort(throughput);
        Arrays.sort(tail);
        String against = "%s, over an empty node's (%.2f to %.2f)";
        return List.of(
                Finding.atLeast(
                        row,
                        against.formatted("correct calls a second", throughput[0], throughput[ROUNDS - 1]),
                        throughput[ROUNDS / 2],
                        0.95),
                Finding.atMost(row, against.formatted("p99", tail[0], tail[ROUNDS - 1]), tail[ROUNDS / 2], 1.05));
    }

    private static double throughputOf(BenchmarkCluster rig) {
        return requireRight(rig.trials().saturate("saturate", rig.traffic())).correctPerSecond();
    }

    private static double p99Of(BenchmarkCluster rig, double rate) {
        return requireRight(rig.trials().check("usual load", rig.trials().openLoop(rig.traffic(), rate, ROUND)))
                .all()
                .waitMs()
                .p99();
    }

    private static LoadRun requireRight(LoadRun run) {
        Totals totals = Totals.of(List.of(run));
        if (totals.wrong() > 0) {
            throw new CommandException("answers were wrong: " + totals.wrongExamples());
        }
        return run;
    }

    private static BenchmarkPlan plan(Path dir, String name, long seed) {
        return new BenchmarkPlan(
                new CorpusSpec(
                        seed,
                        SOURCES,
                        CorpusSpec.REFERENCE_MEDIAN_BYTES,
                        CorpusSpec.REFERENCE_SIGMA,
                        MixSpec.REFERENCE.profile()),
                MixSpec.REFERENCE,
                false,
                0,
                new BenchmarkPlan.Timing(WARM_UP, ROUNDS, ROUND, ROUND),
                dir.resolve(name),
                null,
                Optional.empty(),
                _ -> {});
    }
}
