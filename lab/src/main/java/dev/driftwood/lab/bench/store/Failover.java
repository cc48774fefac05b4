package dev.driftwood.lab.bench.store;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The time from SIGKILL for the leader of a key's shard until a write to that key, sent after the kill, is saved. Small
 * writes, which travel in the log, alternate with large ones, which also need their files on a majority.
 */
public record Failover(double worstSeconds, List<Double> seconds) {
    private static final int TRIALS = 6;
    private static final int[] WRITE_BYTES = {1 << 10, 2 << 20};
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Time for a restarted node to rejoin its groups, so that each trial begins with all replicas. */
    private static final Duration RECOVERY = Duration.ofSeconds(5);

    static Failover measure(LocalCluster cluster, SplittableRandom random) {
        var seconds = new ArrayList<Double>();
        for (int trial = 0; trial < TRIALS; trial++) {
            var body = new byte[WRITE_BYTES[trial % WRITE_BYTES.length]];
            random.nextBytes(body);
            seconds.add(trial(cluster, StoreBenchmark.BUCKET + "/failover-" + random.nextLong(), body));
            StoreBenchmark.sleep(RECOVERY);
        }
        return new Failover(Collections.max(seconds), seconds);
    }

    private static double trial(LocalCluster cluster, String key, byte[] body) {
        Retrying.untilOk(PATIENCE, () -> cluster.client().put(key, "before"));
        LabNode leader = cluster.node(cluster.client().replicas(key).leader());
        NodeClient survivor = cluster.nodes().stream()
                .filter(node -> !node.name().equals(leader.name()))
                .findFirst()
                .orElseThrow()
                .client();

        long start = System.nanoTime();
        leader.kill();
        Retrying.untilOk(PATIENCE, () -> survivor.put(key, body));
        double seconds = (double) (System.nanoTime() - start) / 1e9;

        NodeClient returned = leader.start().awaitReady().client();
        if (!Arrays.equals(Retrying.untilOk(PATIENCE, () -> returned.get(key)).body(), body)) {
            throw new CommandException("wrong answer: " + leader + " came back and served an old version of " + key);
        }
        return seconds;
    }
}
