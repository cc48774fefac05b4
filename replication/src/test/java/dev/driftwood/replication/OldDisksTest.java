package dev.driftwood.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FileTree;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which disks are turned away, and which are not. The lab has the same on real processes, from a client's side. */
class OldDisksTest {
    @TempDir
    Path folder;

    @Test
    void aWholeClusterStartsAgainWithoutOneOfItsWitnesses() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            cluster.node(0).append("saved");
            cluster.cutPower();

            for (int i = 0; i < 3; i++) {
                cluster.node(i).start();
            }
            assertThat(cluster.node(2).items()).containsExactly("saved");
            for (int i = 0; i < 3; i++) {
                Node node = cluster.node(i);
                cluster.runUntil(node.groups()::isReady);
            }
        }
    }

    @Test
    void aRunningNodeThatHasLostItsWitnessesGoesOnAtAnOperatorsWord() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            List<Node> survivors = List.of(cluster.node(0), cluster.node(1));
            cluster.runUntil(() -> survivors.stream().allMatch(cluster.node(3)::hasWitnessed));
            cluster.node(2).stop();
            cluster.node(3).stop();
            cluster.runUntil(
                    () -> survivors.stream().noneMatch(node -> node.groups().isReady()));

            for (Node node : survivors) {
                Files.createFile(node.folder.resolve("members/" + node.id() + "/trust-this-disk"));
            }

            assertThat(survivors.getFirst().append("saved")).isOne();
        }
    }

    @Test
    void aNodeThatHoldsNoShardIsNeededByNobody() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.settle();
            cluster.node(2).stop();
            cluster.node(3).stop();

            await("the shard's majority outlasts its leases")
                    .atMost(TestCluster.PATIENCE)
                    .during(WitnessProtocol.LEASE.plusSeconds(1))
                    .until(() -> cluster.node(0).groups().isReady()
                            && cluster.node(1).groups().isReady());
            assertThat(cluster.node(0).append("saved")).isOne();
        }
    }

    @Test
    void anOldLogBesideANewLedgerIsCaughtEvenAtOnceAfterTheWrite() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node node = cluster.node(1);
            cluster.node(0).append("first");
            node.stop();
            Path copy = copy(node.shardFolder(), folder.resolve("copy"));
            node.start();
            cluster.runUntil(node.groups()::isReady);
            cluster.node(2).stop();
            assertThat(cluster.node(0).length())
                    .as("a read with the new majority")
                    .isOne();
            cluster.node(0).append("second");
            node.stop();

            FileTree.delete(node.shardFolder());
            copy(copy, node.shardFolder());
            cluster.node(0).stop();
            node.start();
            cluster.node(2).start();
            assertThatThrownBy(() -> cluster.node(2).query(ByteString.EMPTY, Duration.ofSeconds(6)))
                    .isInstanceOf(NotApplied.class);
            assertThat(cluster.node(0).start().items()).containsExactly("first", "second");
        }
    }

    @Test
    void aCopyThatHasOutlivedAllItsWitnessesIsCaughtByTheirSuccessors() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node node = cluster.node(0);
            List<Node> witnesses = List.of(cluster.node(1), cluster.node(2));
            node.append("first");
            node.stop();
            Path copy = copy(node.folder, folder.resolve("copy"));
            node.start();

            List<Node> successors = List.of(cluster.startAnother(), cluster.startAnother());
            cluster.want(node, successors.getFirst(), successors.getLast());
            cluster.settle();
            witnesses.forEach(cluster::forget);
            node.append("second");
            cluster.runUntil(() -> successors.stream().allMatch(successor -> successor.hasWitnessed(node)));
            cluster.cutPower();
            FileTree.delete(node.folder);
            copy(copy, node.folder);

            node.start();
            cluster.publish();
            await("the old copy stays silent while nobody can judge it")
                    .during(Duration.ofSeconds(2))
                    .until(() -> node.replica().isEmpty());
            successors.getFirst().start();
            cluster.runUntil(node::hasRetired);
        }
    }

    @Test
    void anEmptyDiskDoesNotAnswerForTheWitnessThatItReplaced() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            Node node = cluster.node(0);
            Node emptied = cluster.node(1);
            Node informed = cluster.node(2);
            Node absent = cluster.node(3);
            node.append("first");
            cluster.runUntil(() -> absent.hasWitnessed(node));
            absent.stop();
            node.stop();
            Path copy = copy(node.folder, folder.resolve("copy"));
            cluster.runUntil(node.start().groups()::isReady);
            node.append("second");
            cluster.cutPower();
            FileTree.delete(node.folder);
            copy(copy, node.folder);
            FileTree.delete(emptied.folder);

            emptied.start();
            absent.start();
            node.start();

            await("the old copy stays silent while the only witness that knows better is away")
                    .during(Duration.ofSeconds(3))
                    .until(() -> node.replica().isEmpty());
            informed.start();
            cluster.runUntil(node::hasRetired);
        }
    }

    @Test
    void aCopyWhoseWitnessesAreReplacedIsNotJudgedByItsOwnOldMap() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node node = cluster.node(0);
            Node emptied = cluster.node(1);
            Node absent = cluster.node(2);
            node.append("first");
            node.stop();
            Path copy = copy(node.folder, folder.resolve("copy"));
            absent.stop();
            node.start().append("second");
            Node successor = cluster.startAnother();
            cluster.foundAnotherShard(node, emptied, successor);
            cluster.runUntil(() -> successor.hasWitnessed(node));
            cluster.cutPower();
            FileTree.delete(node.folder);
            copy(copy, node.folder);
            FileTree.delete(emptied.folder);

            emptied.start();
            absent.start();
            cluster.publish();
            node.start();

            await("the old copy stays silent until its map is as new as its witnesses'")
                    .during(Duration.ofSeconds(3))
                    .until(() -> node.replica().isEmpty());
            successor.start();
            cluster.publish();
            cluster.runUntil(node::hasRetired);
        }
    }

    /** The copy and its returning witnesses are all from one moment, and so look just like the end of a power cut. */
    @Test
    void witnessesThatWereDeclaredLostCannotReturnAndUndoAWrite() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            Node node = cluster.node(0);
            Node peer = cluster.node(2);
            List<Node> absent = List.of(cluster.node(1), cluster.node(3));
            var saved = new ArrayList<>(List.of("first"));
            node.append("first");
            cluster.runUntil(() -> Stream.of(node, peer).allMatch(cluster.node(3)::hasWitnessed));
            cluster.cutPower();
            Path copy = copy(node.folder, folder.resolve("copy"));

            node.start();
            peer.start();
            absent.forEach(witness -> witness.isDeclaredLost = true);
            cluster.publish();
            try {
                node.append("second", Duration.ofSeconds(8));
                saved.add("second");
            } catch (GroupFailure _) {
                // Only what was saved has to last.
            }
            cluster.cutPower();
            FileTree.delete(node.folder);
            copy(copy, node.folder);
            for (Node witness : absent) {
                witness.start();
            }

            assertThat(node.start().items()).containsAll(saved);
        }
    }

    /** If it retired, two nodes with damage in different shards would cost a shard that they share its majority. */
    @Test
    void aLogThatHasLostItsLastEntryCostsTheNodeNoOtherReplica() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node node = cluster.node(1);
            cluster.node(2).stop();
            cluster.node(0).append("saved");
            cluster.close();
            Path segment = segmentWithTheWrite(node);
            overwrite(segment, new String(Files.readAllBytes(segment), ISO_8859_1).indexOf("saved"));

            node.start();
            cluster.node(2).start();
            cluster.runUntil(node.groups()::isReady);
            assertThatThrownBy(() -> node.query(ByteString.EMPTY, Duration.ofSeconds(6)))
                    .isInstanceOf(NotApplied.class);
            cluster.node(0).start();

            cluster.runUntil(() -> node.localItems().equals(List.of("saved")));
            assertThat(node.hasRetired()).isFalse();
        }
    }

    @Test
    void aRottenLogOrDatabaseIsReplacedAndATornTailIsNot() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).append("saved" + " ".repeat(4000));
            for (int i = 0; i < 3; i++) {
                Node node = cluster.node(i);
                cluster.runUntil(() -> node.localItems().equals(List.of("saved")));
            }
            Node torn = cluster.node(0);
            Node rottenLog = cluster.node(1);
            Node rottenState = cluster.node(2);

            torn.stop();
            Path segment = find(torn, "log_inprogress_");
            try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
                file.seek(file.length());
                file.write(new byte[] {100, 8, 1, 16});
            }
            torn.start();
            cluster.runUntil(() -> torn.groups().isReady() && torn.localItems().equals(List.of("saved")));
            assertThat(torn.shardFolder().resolve("damaged")).doesNotExist();

            rottenLog.stop();
            overwrite(segmentWithTheWrite(rottenLog), 2000);
            awaitReplacement(rottenLog.start(), cluster);

            rottenState.stop();
            overwrite(find(rottenState, "CURRENT"), 0);
            awaitReplacement(rottenState.start(), cluster);
        }
    }

    private static void awaitReplacement(Node node, TestCluster cluster) {
        cluster.runUntil(() -> node.localItems().equals(List.of("saved")));
        assertThat(node.shardFolder().resolve("damaged")).exists();
        assertThat(node.hasRetired()).isFalse();
    }

    /** The closing may well overtake the thread that found the damage. */
    @Test
    void aNodeThatFindsDamageWhileApplyingStillCloses() throws Exception {
        var cluster = new TestCluster(folder, 1);
        cluster.settle();
        Node node = cluster.node(0);
        var replica = (LocalReplica) node.replica().orElseThrow();
        var applying = new CompletableFuture<Void>();
        var closing = new CompletableFuture<Void>();
        node.groups().register(new Rotten(applying, closing));
        Gates.commitWithoutTrial(replica, Rotten.ID);
        applying.join();

        Thread closer = Thread.startVirtualThread(cluster::close);
        await().atMost(TestCluster.PATIENCE).until(OldDisksTest::isRatisWaitingForItsApplier);
        closing.complete(null);

        assertThat(closer.join(Duration.ofSeconds(20))).isTrue();
        assertThat(replica.isDamaged()).isTrue();
    }

    private static boolean isRatisWaitingForItsApplier() {
        return Thread.getAllStackTraces().values().stream()
                .anyMatch(stack -> Arrays.toString(stack).matches(".*Thread.join.*stopAndJoin.*"));
    }

    private record Rotten(CompletableFuture<Void> applying, CompletableFuture<Void> closing)
            implements ReplicatedMachine {
        static final MachineId ID = new MachineId(10);

        @Override
        public MachineId id() {
            return ID;
        }

        @Override
        public ByteString apply(ByteString command, Table state, ApplyContext context) {
            applying.complete(null);
            closing.join();
            throw new DamagedReplicaException("a bad checksum");
        }

        @Override
        public ByteString query(ByteString query, TableView state, ApplyContext context) {
            return query;
        }
    }

    private static Path segmentWithTheWrite(Node node) throws IOException {
        for (Path segment : filesNamed(node, "log_")) {
            if (new String(Files.readAllBytes(segment), ISO_8859_1).contains("saved")) {
                return segment;
            }
        }
        throw new AssertionError("no segment has the entry");
    }

    private static Path find(Node node, String prefix) throws IOException {
        return filesNamed(node, prefix).getFirst();
    }

    private static List<Path> filesNamed(Node node, String prefix) throws IOException {
        try (var files = Files.walk(node.shardFolder())) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .toList();
        }
    }

    private static void overwrite(Path path, long offset) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            file.writeBytes("rot");
        }
    }

    static Path copy(Path from, Path to) throws IOException {
        try (var files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
        return to;
    }
}
