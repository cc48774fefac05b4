package dev.driftwood.lab.bench.age;

import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.share.Filling;
import dev.driftwood.lab.bench.share.Holdings;
import dev.driftwood.lab.bench.store.IdleCpu;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.PageCache;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** A node restarts on many files, with nothing of them in the page cache, and then idles. */
record ManyFiles(double restartSeconds, double idlePercent, double residentMib) {
    static ManyFiles measure(LocalCluster cluster, int files, long seed) {
        LabNode node = cluster.nodes().getFirst();
        var holdings = new Holdings(seed, files, 0);
        Filling.fillNew(cluster, holdings);

        // A real node has been running while its files came.
        node.start().awaitReady();
        StoreBenchmark.sleep(Duration.ofSeconds(20));
        node.kill();

        PageCache.evict(node.dataDir());
        double restart = AgeBenchmark.secondsFor(() -> {
            node.start().awaitReady();
            byte[] read = Retrying.untilOk(
                            Duration.ofMinutes(5), () -> node.client().get(holdings.name(files - 1)))
                    .body();
            if (!Arrays.equals(read, holdings.content(files - 1))) {
                throw new CommandException("a file came back with other bytes than were saved");
            }
        });
        return new ManyFiles(restart, IdleCpu.measure(cluster).worstPercent(), (double)
                (node.process().orElseThrow().residentBytes() >> 20));
    }

    List<Finding> against(ManyFiles few, String row) {
        return List.of(
                ratio(row, "seconds for a restart", restartSeconds, few.restartSeconds),
                ratio(row, "% of a core while idle", idlePercent, few.idlePercent),
                ratio(row, "MiB resident", residentMib, few.residentMib));
    }

    private static Finding ratio(String row, String what, double many, double few) {
        return Finding.atMost(
                row,
                "%s, over those with a tenth of the files (%.1f, %.1f)".formatted(what, many, few),
                many / few,
                1.5);
    }
}
