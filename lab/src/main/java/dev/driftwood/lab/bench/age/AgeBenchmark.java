package dev.driftwood.lab.bench.age;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.share.ShareBenchmark;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Each measurement has a new cluster in {@code dir}, and reads back what it wrote. A wrong answer throws. */
public record AgeBenchmark(Path dir, long seed) {
    static final int OUTPUT_BYTES = 10_000;

    private static final Duration PATIENCE = Duration.ofMinutes(20);
    private static final Duration POLL = Duration.ofMillis(100);

    /** A status is some seconds old, so one that says "settled" once may not know of a node's return yet. */
    private static final Duration STEADY = Duration.ofSeconds(8);

    public List<Finding> outputs(ByteSize size) {
        return store().on(OutputLifetime.CLUSTER, cluster -> OutputLifetime.measure(cluster, size, seed));
    }

    public List<Finding> catchUp(ByteSize size, Duration absence) {
        return store().on(CatchUp.CLUSTER, cluster -> CatchUp.measure(cluster, size, absence, seed));
    }

    public List<Finding> repair(ByteSize size) {
        double replaced = store().on(DiskRepair.CLUSTER, cluster -> DiskRepair.seconds(cluster, size, seed, true));
        double notReplaced = store().on(DiskRepair.CLUSTER, cluster -> DiskRepair.seconds(cluster, size, seed, false));
        return List.of(
                Finding.of(size.toString(), "seconds to repair a lost disk without a replacement", notReplaced),
                Finding.atMost(size.toString(), "repair with a replaced disk, over that", replaced / notReplaced, 1.2));
    }

    public List<Finding> receiver(ByteSize size) {
        return store().on(RepairRate.CLUSTER, cluster -> RepairRate.measure(cluster, size, seed));
    }

    public List<Finding> disks() {
        double one = store().on(SeveralDisks.CLUSTER, cluster -> SeveralDisks.mibPerSecond(cluster, 1, seed));
        double four = store().on(SeveralDisks.CLUSTER, cluster -> SeveralDisks.mibPerSecond(cluster, 4, seed));
        return List.of(Finding.atLeast(
                "disks",
                "MiB/s from four throttled disks, over one (%.0f, %.0f)".formatted(four, one),
                four / one,
                3.5));
    }

    public List<Finding> files(int count) {
        ManyFiles few = withFiles(count / 10);
        return withFiles(count).against(few, count + " files");
    }

    private ManyFiles withFiles(int count) {
        ManyFiles found;
        try (var cluster = LocalCluster.create(dir.resolve("cluster"), ShareBenchmark.USUAL_NODE)) {
            found = ManyFiles.measure(cluster, count, seed);
        }
        Folders.delete(dir);
        return found;
    }

    public List<Finding> load(int outputs) {
        return AgedLoad.measure(dir, outputs, seed);
    }

    static JsonNode status(NodeClient client) {
        return Retrying.untilOk(PATIENCE, () -> client.send("GET", "/v1/cluster"))
                .json();
    }

    static void awaitSettled(LocalCluster cluster) {
        await("settle", () -> {
            for (Deadline steady = Deadline.after(STEADY);
                    status(cluster.client()).path("settled").asBoolean(); ) {
                if (!steady.pause(POLL.multipliedBy(5))) {
                    return true;
                }
            }
            return false;
        });
    }

    static void await(String what, BooleanSupplier condition) {
        for (Deadline deadline = Deadline.after(PATIENCE); !condition.getAsBoolean(); ) {
            if (!deadline.pause(POLL)) {
                throw new CommandException(
                        "the cluster did not %s within %d minutes".formatted(what, PATIENCE.toMinutes()));
            }
        }
    }

    static double secondsFor(Runnable work) {
        long start = System.nanoTime();
        work.run();
        return (double) (System.nanoTime() - start) / 1e9;
    }

    private StoreBenchmark store() {
        return new StoreBenchmark(StoreBenchmark.USUAL_CLUSTER, dir, seed);
    }
}
