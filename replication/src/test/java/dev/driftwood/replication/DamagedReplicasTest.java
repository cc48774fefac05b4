package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.PriorIncarnation;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to a log or a table costs that replica and nothing else: not the member, and not a promise that it made. */
class DamagedReplicasTest {
    /** Longer than a restarted node defers to a peer's longer log, and than the election after that. */
    private static final Duration TIME_TO_GO_WRONG = Duration.ofSeconds(8);

    @TempDir
    Path folder;

    @Test
    void aDamagedLeaderPassesOnTheWriteThatOnlyItHasLeftAndIsThenMended() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            Node damaged = cluster.node(0);
            Node behind = cluster.node(2);
            saveASecondWriteWithout(behind, cluster);
            cluster.node(1).stop();
            Damage.removeParity(damaged);
            Gates.flush(damaged.replica().orElseThrow());
            overwrite(damaged, ".sst");
            assertThat(damaged.localItems()).isEmpty();

            assertThat(behind.start().items()).containsExactly("first", "second");

            cluster.runUntil(() -> damaged.localItems().equals(List.of("first", "second")));
            assertThat(damaged.append("third")).isEqualTo(3);
            assertThat(damaged.hasRetired()).isFalse();
            assertThat(damaged.shardFolder().resolve("damaged/state/CURRENT")).exists();
        }
    }

    @Test
    void aDamagedLeaderHandsOverEvenToAVoterThatIsToLeave() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            cluster.settle();
            Node damaged = cluster.node(0);
            damaged.append("first");
            cluster.node(3).holdsItsFiles = false;
            cluster.node(4).holdsItsFiles = false;
            cluster.want(damaged, cluster.node(3), cluster.node(4));
            Gates.flush(damaged.replica().orElseThrow());
            overwrite(damaged, ".sst");
            assertThat(damaged.localItems()).isEmpty();

            cluster.runUntil(() -> damaged.localItems().equals(List.of("first")));

            assertThat(damaged.append("second")).isEqualTo(2);
        }
    }

    @Test
    void aLeaderThatFindsTheDamageWhileItSendsItsStateToANewcomerHandsOver() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            cluster.settle();
            Node damaged = cluster.node(0);
            Node newcomer = cluster.node(3);
            while (TestCluster.hasFirstSegment(damaged)) {
                damaged.append("filler" + " ".repeat(512 << 10));
            }
            Damage.removeParity(damaged);
            Gates.flush(damaged.replica().orElseThrow());
            // Damage to a table that a compaction has read already, and is about to delete, would never be found.
            overwrite(damaged, Gates.compactToOneTable(damaged.replica().orElseThrow()));
            cluster.want(damaged, cluster.node(1), newcomer);

            cluster.settle();

            assertThat(damaged.shardFolder().resolve("damaged")).exists();
            assertThat(newcomer.items()).isNotEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEmptiedReplicaElectsNobodyWhoLacksWhatItAcknowledged(boolean knowsItsEnd) throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            Node informed = cluster.node(0);
            Node emptied = cluster.node(1);
            Node behind = cluster.node(2);
            saveASecondWriteWithout(behind, cluster);
            informed.stop();
            if (knowsItsEnd) {
                stopAndDiscard(emptied);
            } else {
                emptied.stop();
                Gates.discard(TestCluster.SHARD, emptied.shardFolder(), PriorIncarnation.UNKNOWN_END);
            }
            emptied.start();
            behind.start();

            assertThatThrownBy(() -> behind.query(ByteString.EMPTY, TIME_TO_GO_WRONG))
                    .isInstanceOf(NotApplied.class);

            informed.start();
            cluster.runUntil(() -> emptied.localItems().equals(List.of("first", "second")));
            informed.stop();
            assertThat(behind.append("third")).as("it votes again").isEqualTo(3);
            assertThat(emptied.hasRetired()).isFalse();
        }
    }

    @Test
    void aReplicaWhoseStateDoesNotOpenKeepsTheEntriesThatOnlyItsLogHas() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            Node damaged = cluster.node(1);
            Node behind = cluster.node(2);
            saveASecondWriteWithout(behind, cluster);
            cluster.node(0).stop();
            damaged.stop();
            overwrite(damaged, "CURRENT");

            damaged.start();

            assertThat(behind.start().items()).containsExactly("first", "second");
        }
    }

    @Test
    void anEmptiedReplicaStillElectsOneWhoLacksNothing() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            cluster.settle();
            Node emptied = cluster.node(1);
            Node whole = cluster.node(2);
            cluster.node(0).append("saved");
            cluster.runUntil(() -> whole.localItems().equals(List.of("saved")));
            stopAndDiscard(emptied);
            cluster.node(0).stop();

            assertThat(emptied.start().append("more")).isEqualTo(2);
        }
    }

    /** A restart takes a state back to its last flush, so the one that is elected has none to send. */
    @Test
    void anEmptiedReplicaMakesAMajorityWithOneThatHasJustRestarted() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node emptied = cluster.node(1);
            Node whole = cluster.node(2);
            cluster.node(0).save("saved");
            cluster.runUntil(() -> whole.localItems().contains("saved"));
            cluster.node(0).stop();
            stopAndDiscard(emptied);
            whole.stop();

            whole.start();
            emptied.start();

            assertThat(whole.items()).containsOnly("saved");
        }
    }

    @Test
    void anOnlyCopyThatIsDamagedIsNotTakenForAnEmptyOne() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            cluster.settle();
            Node node = cluster.node(0);
            new SavedItems(cluster, 1).dropFromLogs();
            Damage.removeParity(node);
            node.append("saved");
            node.stop();
            for (Path file : Damage.filesOf(node, "CURRENT|.*sst")) {
                Damage.flip(file, 0, 0);
            }

            assertThatThrownBy(() -> node.start().query(ByteString.EMPTY, Duration.ofSeconds(4)))
                    .isInstanceOf(NotApplied.class);
        }
    }

    @Test
    void aMemberThatHasLostItsVoteRetires() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node node = cluster.node(0);
            node.append("saved");
            node.stop();
            Files.writeString(find(node, "raft-meta"), "rot");

            cluster.runUntil(node.start()::hasRetired);
        }
    }

    private static void saveASecondWriteWithout(Node absent, TestCluster cluster) throws GroupFailure {
        cluster.settle();
        cluster.node(0).append("first");
        cluster.runUntil(() -> absent.localItems().equals(List.of("first")));
        Gates.flush(absent.replica().orElseThrow());
        absent.stop();
        cluster.node(0).append("second");
    }

    /** Leaves its folder as a running node does that has found damage. */
    static void stopAndDiscard(Node node) throws IOException {
        LogPosition end = Gates.shutAtEnd(node.replica().orElseThrow());
        node.stop();
        Gates.discard(TestCluster.SHARD, node.shardFolder(), end);
    }

    private static void overwrite(Node node, String suffix) throws IOException {
        try (var file = new RandomAccessFile(find(node, suffix).toFile(), "rw")) {
            file.writeBytes("rot");
        }
    }

    private static Path find(Node node, String suffix) throws IOException {
        try (var files = Files.walk(node.shardFolder())) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .findAny()
                    .orElseThrow();
        }
    }
}
