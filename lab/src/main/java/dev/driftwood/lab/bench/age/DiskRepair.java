package dev.driftwood.lab.bench.age;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Twelve nodes lose a disk twice: it is replaced at once, and then it is not. */
final class DiskRepair {
    static final ClusterSpec CLUSTER = ClusterSpec.of(12, 0).withSetting("cluster.lost_after", "30s");

    private static final int PHOTO_BYTES = 4 << 20;

    private DiskRepair() {}

    /** @param size of all the photos, of which a node holds a quarter */
    static List<Finding> measure(LocalCluster cluster, ByteSize size, long seed) {
        var photos = new NumberedObjects(seed, PHOTO_BYTES, false);
        photos.put(cluster.client(), 0, photos.countIn(size));
        AgeBenchmark.awaitSettled(cluster);
        LabNode loser = cluster.nodes().getLast();

        String firstDisk = statusOf(cluster, loser).path("id").asText();
        loser.kill();
        loser.wipe();
        loser.start();
        AgeBenchmark.await(
                "take in the new disk",
                () -> !statusOf(cluster, loser).path("id").asText().equals(firstDisk));
        double replaced = AgeBenchmark.secondsFor(() -> awaitThreeCopies(cluster, firstDisk));
        AgeBenchmark.awaitSettled(cluster);

        String secondDisk = statusOf(cluster, loser).path("id").asText();
        loser.kill();
        AgeBenchmark.await(
                "declare the node lost",
                () -> statusOf(cluster, loser).path("state").asText("lost").equals("lost"));
        double notReplaced = AgeBenchmark.secondsFor(() -> awaitThreeCopies(cluster, secondDisk));

        photos.verify(cluster.client(), photos.countIn(size));
        return List.of(
                Finding.of(size.toString(), "seconds to repair a lost disk without a replacement", notReplaced),
                Finding.atMost(size.toString(), "repair with a replaced disk, over that", replaced / notReplaced, 1.2));
    }

    /** A newcomer votes only once it has the files, and the lost disk is dropped after that. */
    private static void awaitThreeCopies(LocalCluster cluster, String lostDisk) {
        AgeBenchmark.await(
                "repair the disk",
                () -> members(cluster)
                        .noneMatch(member -> member.path("id").asText().equals(lostDisk)
                                && member.path("replicas").asInt() > 0));
    }

    /** Of the node's disk that is not lost, if it has one. */
    private static JsonNode statusOf(LocalCluster cluster, LabNode node) {
        return members(cluster)
                .filter(member -> member.path("name").asText().equals(node.name()))
                .min(Comparator.comparing(
                        member -> member.path("state").asText().equals("lost")))
                .orElse(MissingNode.getInstance());
    }

    private static Stream<JsonNode> members(LocalCluster cluster) {
        return AgeBenchmark.status(cluster.client()).path("nodes").valueStream();
    }
}
