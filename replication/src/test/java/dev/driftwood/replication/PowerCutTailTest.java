package dev.driftwood.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TestCluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that confirm a sync too early lose the ends of their logs together, so one log is no witness for another. */
class PowerCutTailTest {
    private static final String LAST = "the last write";

    /** It includes the wait for the lease of another copy of each disk. */
    private static final Duration TIME_TO_SERVE = Duration.ofSeconds(18);

    @Test
    void followersThatBothLostASavedWriteElectNobodyUntilTheirLeaderIsBack(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            loseTheLastWriteOnBothFollowers(cluster);

            assertThatThrownBy(() -> cluster.node(1).query(ByteString.EMPTY, TIME_TO_SERVE))
                    .isInstanceOf(NotApplied.class);
            assertThat(cluster.node(0).start().items()).contains(LAST);
        }
    }

    @Test
    void andARevivalEndsTheirWaitIfThatLeaderIsLost(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            loseTheLastWriteOnBothFollowers(cluster);
            Node follower = cluster.node(1);
            cluster.runUntil(() -> Stream.of(follower, cluster.node(2))
                    .allMatch(node -> node.groups().witnesses().isCleared()));

            assertThat(follower.revive("n0")).contains(TestCluster.SHARD);

            assertThat(follower.items()).containsOnly("first", "second");
        }
    }

    /** All nodes but the leader, which is the first, are then running. */
    private static void loseTheLastWriteOnBothFollowers(TestCluster cluster) throws Exception {
        cluster.settle();
        cluster.addTwoWitnesses();
        List<Node> nodes = IntStream.range(0, 5).mapToObj(cluster::node).toList();
        Node leader = nodes.getFirst();
        Node follower = nodes.get(1);
        leader.save("first");
        // Just after a periodic round, so that the power fails before the next tells of the write.
        long counter = follower.groups().witnesses().counter();
        cluster.runUntil(() -> follower.groups().witnesses().counter() > counter);
        leader.save("second");
        leader.save(LAST);
        try (var together = Executors.newVirtualThreadPerTaskExecutor()) {
            nodes.forEach(node -> together.execute(node::stop));
        }
        cluster.cutPower();
        for (Node node : nodes.subList(1, 3)) {
            for (Path log : Damage.filesOf(node, "log_.*")) {
                byte[] bytes = Files.readAllBytes(log);
                int offset = new String(bytes, ISO_8859_1).indexOf(LAST);
                Files.write(log, offset < 0 ? bytes : Arrays.copyOf(bytes, offset));
            }
        }

        for (Node node : nodes.subList(1, 5)) {
            node.start();
        }
    }
}
