package dev.driftwood.lab.bench.age;

import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.LoopDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One node serves its photos from disks that the kernel throttles. */
final class SeveralDisks {
    static final ClusterSpec CLUSTER =
            ClusterSpec.of(1, 0).withSetting("store.read_cache", "0").withSetting("store.scrub_rate", "1k");

    private static final ByteSize EACH_DISK_A_SECOND = ByteSize.parse("50m");
    private static final int PHOTO_MIB = 2;
    private static final int PHOTOS_A_DISK = 250;

    private SeveralDisks() {}

    static double mibPerSecond(LocalCluster cluster, int count, long seed) {
        LabNode node = cluster.nodes().getFirst();
        List<Path> extra = IntStream.range(1, count)
                .mapToObj(i -> cluster.dir().resolve("disk-" + i + "/mount"))
                .toList();
        List<LoopDisk> disks = new ArrayList<>();
        node.kill();
        try {
            for (Path folder :
                    Stream.concat(Stream.of(node.objectsDir()), extra.stream()).toList()) {
                disks.add(new LoopDisk(folder));
                node.slowReads(folder, EACH_DISK_A_SECOND);
            }
            if (!extra.isEmpty()) {
                extra.forEach(SeveralDisks::callNew);
                node.setSetting(
                        "store.disks", extra.stream().map(Path::toString).collect(Collectors.joining(",")));
            }
            node.start().awaitReady();
            var photos = new NumberedObjects(seed, PHOTO_MIB << 20, false);
            photos.put(node.client(), 0, count * PHOTOS_A_DISK);
            return count
                    * PHOTOS_A_DISK
                    * PHOTO_MIB
                    / AgeBenchmark.secondsFor(() -> photos.verify(node.client(), count * PHOTOS_A_DISK));
        } finally {
            node.kill();
            disks.forEach(LoopDisk::close);
        }
    }

    private static void callNew(Path disk) {
        try {
            Files.createFile(disk.resolve("new-disk"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
