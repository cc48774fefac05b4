package dev.driftwood.lab.bench.store;

import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.CommandException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Many large uploads arrive at one node at the same moment. Each is sent once and must be saved, and is then read back
 * through another node. A refusal or a node's death fails the benchmark.
 *
 * @param peakResidentMib of the node that used the most
 */
public record ConcurrentUploads(int saved, int mibEach, double seconds, long peakResidentMib) {
    private static final int UPLOADS = 64;
    private static final int MIB_EACH = 60;

    static ConcurrentUploads measure(LocalCluster cluster, SplittableRandom random) {
        long[] seeds = random.longs(UPLOADS).toArray();
        List<SeededContent> objects = IntStream.range(0, UPLOADS)
                .parallel()
                .mapToObj(i -> SeededContent.generate(StoreBenchmark.BUCKET + "/upload-" + i, seeds[i], MIB_EACH << 20))
                .toList();
        String token = cluster.client().token();

        long start = System.nanoTime();
        new Connections(cluster.nodes().getFirst().url(), token).put(objects);
        double seconds = (double) (System.nanoTime() - start) / 1e9;

        new Connections(cluster.nodes().getLast().url(), token).verify(objects);
        long peakBytes = cluster.nodes().stream()
                .mapToLong(ConcurrentUploads::peakResidentBytes)
                .max()
                .orElseThrow();
        return new ConcurrentUploads(objects.size(), MIB_EACH, seconds, peakBytes >> 20);
    }

    private static long peakResidentBytes(LabNode node) {
        return node.process()
                .orElseThrow(() -> new CommandException(node + " died under the uploads"))
                .peakResidentBytes();
    }
}
