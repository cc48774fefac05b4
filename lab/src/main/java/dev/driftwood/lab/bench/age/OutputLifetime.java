package dev.driftwood.lab.bench.age;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.store.IdleCpu;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.tooling.Folders;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/** One node fills one shard with small outputs, restarts on them, and then deletes them all. */
final class OutputLifetime {
    private static final Duration KEEP_REPLACED = Duration.ofSeconds(60);
    private static final Duration TIME_TO_FREE = Duration.ofMinutes(5);
    private static final double ALL_BUT_NOTHING = 0.99;

    static final ClusterSpec CLUSTER = ClusterSpec.of(1, 0)
            .withSetting("store.keep_replaced", KEEP_REPLACED.toSeconds() + "s")
            .withSetting("store.keep_deleted", KEEP_REPLACED.toSeconds() + "s");

    private OutputLifetime() {}

    static List<Finding> measure(LocalCluster cluster, ByteSize size, long seed) {
        LabNode node = cluster.nodes().getFirst();
        var outputs = new NumberedObjects(seed, AgeBenchmark.OUTPUT_BYTES, true);
        int count = outputs.countIn(size);
        long empty = bytesOn(node);
        outputs.put(node.client(), 0, count);
        // Compactions that the puts have made due belong to them.
        StoreBenchmark.sleep(Duration.ofSeconds(30));
        double written = (double) node.process().orElseThrow().diskWrittenBytes() / (double) size.bytes();

        node.kill();
        double restart = AgeBenchmark.secondsFor(() -> node.start().awaitReady());
        double idle = IdleCpu.measure(cluster).worstPercent();
        long residentMib = node.process().orElseThrow().residentBytes() >> 20;
        outputs.verify(node.client(), count);

        long full = bytesOn(node);
        outputs.delete(node.client(), count);
        DoubleSupplier freed = () -> (double) (full - bytesOn(node)) / (double) (full - empty);
        Deadline deadline = Deadline.after(KEEP_REPLACED.plus(TIME_TO_FREE));
        while (freed.getAsDouble() < ALL_BUT_NOTHING && deadline.pause(Duration.ofSeconds(5))) {}

        String row = size.toString();
        return List.of(
                Finding.atMost(row, "bytes written for each one stored", written, 3),
                Finding.atLeast(
                        row, "% of the space free again five minutes after collection", 100 * freed.getAsDouble(), 90),
                Finding.of(row, "seconds for a restart", restart),
                Finding.of(row, "% of a core while idle", idle),
                Finding.of(row, "MiB resident while idle", (double) residentMib));
    }

    private static long bytesOn(LabNode node) {
        var bytes = new AtomicLong();
        Folders.forEachFile(
                node.dataDir(), file -> bytes.addAndGet(file.toFile().length()));
        return bytes.get();
    }
}
