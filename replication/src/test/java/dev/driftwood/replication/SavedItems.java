package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.Gates;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** What a test has saved in its shard, on every holder. The items do not compress, so a test can find them in the files. */
final class SavedItems {
    private final TestCluster cluster;
    private final List<Node> holders;
    private final List<String> items = new ArrayList<>();
    private final Random random = new Random(1);

    SavedItems(TestCluster cluster, int holders) {
        this.cluster = cluster;
        this.holders = IntStream.range(0, holders).mapToObj(cluster::node).toList();
        cluster.settle();
    }

    List<Node> holders() {
        return holders;
    }

    List<String> add(int count, int bytes) {
        for (int i = 0; i < count; i++) {
            byte[] noise = new byte[bytes];
            random.nextBytes(noise);
            items.add(Base64.getEncoder().encodeToString(noise));
            holders.getFirst().save(items.getLast());
        }
        awaitOnEveryHolder();
        return List.copyOf(items.subList(items.size() - count, items.size()));
    }

    /** Adds so much that all earlier items are in closed segments, and flushes the states. */
    void closeSegment() throws NotApplied {
        add(3, 400 << 10);
        for (Node node : holders) {
            Gates.flush(node.replica().orElseThrow());
        }
    }

    /** After this the earlier items are in the states alone. */
    void dropFromLogs() throws NotApplied {
        closeSegment();
        for (Node node : holders) {
            Gates.compact(node.replica().orElseThrow());
            cluster.runUntil(() -> !TestCluster.hasFirstSegment(node));
            cluster.runUntil(() -> node.replica().filter(Gates::isCovered).isPresent());
        }
    }

    /** Every holder has every item again, has passed a scrub, is still the same member, and takes a write. */
    void assertAllIsMended() {
        cluster.runUntil(() -> holders.stream()
                        .filter(node ->
                                passesScrub(node) && !node.groups().holding().isBehind())
                        .count()
                == holders.size());
        add(1, 10);
        assertThat(holders)
                .noneMatch(Node::hasRetired)
                .noneMatch(node -> node.groups().isStoppedByDamage());
    }

    static boolean passesScrub(Node node) {
        try {
            Replica replica = node.replica().orElseThrow(() -> new NotApplied("it is closed"));
            var file = replica.scrubTableFile(Long.MAX_VALUE);
            while (file.isPresent()) {
                file = replica.scrubTableFile(file.get().number());
            }
            return true;
        } catch (NotApplied _) {
            return false;
        }
    }

    private void awaitOnEveryHolder() {
        cluster.runUntil(() -> holders.stream()
                .allMatch(node -> node.localItems().stream().distinct().toList().equals(items)));
    }
}
