package dev.driftwood.lab.bench.store;

import dev.driftwood.client.RequestException;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Takes each figure on a new cluster in {@code dir}, which is removed afterwards. A wrong answer throws. */
public record StoreBenchmark(ClusterSpec spec, Path dir, long seed) {
    /** With three storage nodes, each holds every object. */
    public static final ClusterSpec USUAL_CLUSTER = ClusterSpec.of(3, 0).withCores(2);

    public static final String BUCKET = "bench";

    private static final ByteSize SMALL_MEMORY = ByteSize.parse("1g");

    public LargeReads largeReads() {
        Cores all = Cores.allowed();
        Cores firstNodes = spec.cores() == null ? all : all.share(0, spec.cores());
        return on(spec, cluster -> {
            Cores spare = cluster.spareCores();
            (spare.count() > 0 ? spare : all).pinThisProcess();
            try {
                return LargeReads.measure(cluster.nodes().getFirst(), firstNodes, dir.resolve("nginx"), random());
            } finally {
                all.pinThisProcess();
            }
        });
    }

    public Failover failover() {
        return on(spec, cluster -> Failover.measure(cluster, random()));
    }

    /** The kernel enforces the nodes' memory, so this needs root. */
    public ConcurrentUploads concurrentUploads() {
        ClusterSpec capped = spec.withMemory(Objects.requireNonNullElse(spec.memory(), SMALL_MEMORY));
        return on(capped, cluster -> ConcurrentUploads.measure(cluster, random()));
    }

    public IdleCpu idleCpu() {
        return on(spec, IdleCpu::measure);
    }

    public static void sleep(Duration length) {
        try {
            Thread.sleep(length);
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
    }

    private SplittableRandom random() {
        return new SplittableRandom(seed);
    }

    /** After a failure the folder stays, for its logs. */
    public <T> T on(ClusterSpec clusterSpec, Function<LocalCluster, T> measurement) {
        T figure;
        try (LocalCluster cluster = LocalCluster.create(dir.resolve("cluster"), clusterSpec)) {
            cluster.start();
            Retrying.untilOk(Duration.ofMinutes(1), () -> cluster.client().createBucket(BUCKET));
            figure = measurement.apply(cluster);
        } catch (CommandException | RequestException e) {
            throw new CommandException(e.getMessage() + "\nThe nodes' logs and data are in " + dir, e);
        }
        Folders.delete(dir);
        return figure;
    }
}
