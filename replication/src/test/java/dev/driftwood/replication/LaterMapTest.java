package dev.driftwood.replication;

import static dev.driftwood.replication.OldDisksTest.copy;
import static dev.driftwood.replication.RebootsTest.restore;
import static dev.driftwood.replication.TestCluster.PATIENCE;
import static dev.driftwood.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every storage node is restored from one backup, and is then given a map from after it, as a compute node may have kept. */
class LaterMapTest {
    private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(10);
    private static final String KEY = IntStream.range(0, 64)
            .mapToObj(i -> "key-" + i)
            .filter(key -> HashRange.ALL.upperHalf().contains(KeyHash.of(key)))
            .findFirst()
            .orElseThrow();

    @TempDir
    Path folder;

    private interface Change {
        void make() throws Exception;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aChildThatWasBornAfterTheBackupServesWhatTheBackupHolds(int size) throws Exception {
        try (var cluster = new TestCluster(folder, size)) {
            assertThat(countAfterUndoing(() -> split(cluster), cluster, size)).hasValue("1");
        }
    }

    @Test
    void aShardThatMovedAfterTheBackupServesWhatTheBackupHolds() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            assertThat(countAfterUndoing(() -> move(cluster), cluster, 5)).hasValue("1");
        }
    }

    /** The map gives the parent the lower half. If it split that, it would drop the upper half, which no other shard has. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aParentKeepsTheKeysOfAChildThatOnlyTheMapHasWhenItIsAskedToSplit(int size) throws Exception {
        try (var cluster = new TestCluster(folder, size)) {
            Change splitAgain = () -> {
                try {
                    split(cluster);
                } catch (NotApplied refusal) {
                    assertThat(refusal).hasMessageContaining("revive");
                }
            };
            assertThat(countAfterUndoing(() -> split(cluster), splitAgain, cluster, size))
                    .hasValue("1");
        }
    }

    @Test
    @ExpectedToFail(
            issue = "A node that outlives a restore stops the shards that moved or split since",
            with = "the count without a revival")
    void aShardThatSplitAfterTheBackupNeedsNoRevival() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            undo(() -> split(cluster), cluster, 1);

            assertThat(countAt(cluster.node(0), SEVERAL_ELECTIONS))
                    .as("the count without a revival")
                    .hasValue("1");
        }
    }

    private static void move(TestCluster cluster) throws Exception {
        cluster.want(cluster.node(3), cluster.node(4));
        cluster.settle();
    }

    private static void split(TestCluster cluster) throws GroupFailure {
        Node first = cluster.node(0);
        first.groups().split(SHARD, Deadline.after(PATIENCE));
        cluster.runUntil(() -> !first.replica().orElseThrow().splits().isEmpty());
        cluster.hearOf(first.replica().orElseThrow().splits().getFirst());
    }

    private Optional<String> countAfterUndoing(Change change, TestCluster cluster, int size) throws Exception {
        return countAfterUndoing(change, () -> {}, cluster, size);
    }

    /** The key's count is 1 in the backup. */
    private Optional<String> countAfterUndoing(Change change, Change beforeRevival, TestCluster cluster, int size)
            throws Exception {
        List<Node> nodes = undo(change, cluster, size);
        Node first = nodes.getFirst();

        assertThat(countAt(nodes.getLast(), SEVERAL_ELECTIONS))
                .as("before the revival")
                .isNotEqualTo(Optional.of("0"));
        beforeRevival.make();
        assertThat(first.revive()).contains(SHARD);
        // A real map hears of the heir from the heir itself.
        cluster.runUntil(() -> nodes.stream().anyMatch(Node::leads));
        return countAt(nodes.stream().filter(Node::leads).findAny().orElseThrow(), PATIENCE);
    }

    private List<Node> undo(Change change, TestCluster cluster, int size) throws Exception {
        List<Node> nodes = IntStream.range(0, size).mapToObj(cluster::node).toList();
        Node first = nodes.getFirst();
        cluster.settle();
        first.groups().propose(KeyHash.of(KEY), Tallies.ID, ByteString.copyFromUtf8(KEY), Deadline.after(PATIENCE));
        cluster.close();
        for (Node node : nodes) {
            copy(node.folder, folder.resolve("copy-" + node.id()));
            node.start();
        }
        cluster.settle();
        change.make();

        cluster.cutPower();
        for (Node node : nodes) {
            restore(node, folder.resolve("copy-" + node.id()));
            node.start();
        }
        if (size == 1) {
            cluster.runUntil(first.groups().witnesses()::trustDisk);
        }
        first.save("the backup serves");
        cluster.publish();
        return nodes;
    }

    private static Optional<String> countAt(Node node, Duration patience) {
        try {
            Deadline deadline = Deadline.after(patience);
            return Optional.of(node.groups()
                    .query(KeyHash.of(KEY), Tallies.ID, ByteString.copyFromUtf8(KEY), deadline)
                    .toStringUtf8());
        } catch (NotApplied _) {
            return Optional.empty();
        }
    }
}
