package dev.driftwood.lab.bench.age;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import java.util.stream.Stream;

/** Twelve nodes lose a disk, which is either replaced at once or not at all. */
final class DiskRepair {
    static final ClusterSpec CLUSTER = ClusterSpec.of(12, 0).withSetting("cluster.lost_after", "30s");

    private static final int PHOTO_BYTES = 4 << 20;

    private DiskRepair() {}

    /** @param size of all the photos, of which a node holds a quarter */
    static double seconds(LocalCluster cluster, ByteSize size, long seed, boolean isReplaced) {
        var photos = new NumberedObjects(seed, PHOTO_BYTES, false);
        photos.put(cluster.client(), 0, photos.countIn(size));
        AgeBenchmark.awaitSettled(cluster);
        LabNode loser = cluster.nodes().getLast();

        String lostDisk = statusOf(cluster, loser).path("id").asText();
        loser.kill();
        if (isReplaced) {
            loser.wipe();
            loser.start();
        }
        AgeBenchmark.await(
                "give the disk up",
                () -> members(cluster)
                        .noneMatch(member -> member.path("id").asText().equals(lostDisk)
                                && !member.path("state").asText().equals("lost")));
        double seconds = AgeBenchmark.secondsFor(() -> awaitThreeCopies(cluster, lostDisk));
        photos.verify(cluster.client(), photos.countIn(size));
        return seconds;
    }

    /** A newcomer votes only once it has the files, and the lost disk is dropped after that. */
    private static void awaitThreeCopies(LocalCluster cluster, String lostDisk) {
        AgeBenchmark.await(
                "repair the disk",
                () -> members(cluster)
                        .noneMatch(member -> member.path("id").asText().equals(lostDisk)
                                && member.path("replicas").asInt() > 0));
    }

    private static JsonNode statusOf(LocalCluster cluster, LabNode node) {
        return members(cluster)
                .filter(member -> member.path("name").asText().equals(node.name()))
                .findFirst()
                .orElseThrow();
    }

    private static Stream<JsonNode> members(LocalCluster cluster) {
        return AgeBenchmark.status(cluster.client()).path("nodes").valueStream();
    }
}
