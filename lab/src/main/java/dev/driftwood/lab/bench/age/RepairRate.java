package dev.driftwood.lab.bench.age;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.tooling.Folders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** One of three nodes loses its files and fetches them again, while clients go on writing. */
final class RepairRate {
    static final ClusterSpec CLUSTER = ClusterSpec.of(3, 0);

    private static final int PHOTO_BYTES = 6 << 20;
    private static final Duration BETWEEN_PUTS = Duration.ofMillis(50);
    private static final Duration ON_TIME = Duration.ofSeconds(1);

    private RepairRate() {}

    static List<Finding> measure(LocalCluster cluster, ByteSize size, long seed) {
        var photos = new NumberedObjects(seed, PHOTO_BYTES, false);
        int count = photos.countIn(size);
        photos.put(cluster.client(), 0, count);
        AgeBenchmark.awaitSettled(cluster);

        LabNode receiver = cluster.nodes().getLast();
        receiver.kill();
        Folders.delete(receiver.objectsDir());
        receiver.start();
        // The first tenth comes while its JVM is still starting.
        awaitFiles(receiver, count / 10);

        var isDone = new AtomicBoolean();
        List<Double> waits = new ArrayList<>();
        double seconds = Parallel.alongside(
                () -> {
                    try {
                        return AgeBenchmark.secondsFor(() -> awaitFiles(receiver, count));
                    } finally {
                        isDone.set(true);
                    }
                },
                () -> {
                    NodeClient client = cluster.nodes().getFirst().client();
                    do {
                        waits.add(AgeBenchmark.secondsFor(() -> Retrying.untilOk(
                                Duration.ofMinutes(1),
                                () -> client.put(
                                        StoreBenchmark.BUCKET + "/output-" + waits.size(),
                                        new byte[AgeBenchmark.OUTPUT_BYTES]))));
                        StoreBenchmark.sleep(BETWEEN_PUTS);
                    } while (!isDone.get());
                });
        photos.verify(receiver.client(), count);

        long onTime = waits.stream()
                .filter(wait -> wait <= (double) ON_TIME.toSeconds())
                .count();
        return List.of(
                Finding.atLeast(
                        size.toString(),
                        "MiB/s of repair at one receiver",
                        (count - count / 10.0) * PHOTO_BYTES / (1 << 20) / seconds,
                        400),
                Finding.atLeast(
                        size.toString(),
                        "%% of %d puts meanwhile that took under a second".formatted(waits.size()),
                        100.0 * (double) onTime / waits.size(),
                        99));
    }

    private static void awaitFiles(LabNode node, int count) {
        AgeBenchmark.await(
                "repair the files",
                () -> Stream.ofNullable(node.objectsDir().toFile().listFiles((_, name) -> name.startsWith("hash-")))
                                .flatMap(Stream::of)
                                .mapToInt(folder -> Objects.requireNonNull(folder.list()).length)
                                .sum()
                        >= count);
    }
}
