package dev.driftwood.replication;

import static dev.driftwood.replication.OldDisksTest.copy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FileTree;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.Tap;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.wire.RecallRequest;
import dev.driftwood.replication.wire.Recollection;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Witnessed;
import dev.driftwood.replication.witness.BootScopedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node may do without after its process has restarted, and after its machine has. */
class RebootsTest {
    /** Long enough to be cleared and to win an election, for a replica that was going to. */
    private static final Duration LIMBO = Duration.ofSeconds(4);

    private static final Rpc<Testify, Witnessed> TESTIFY =
            Rpc.of("witness.testify", TrafficClass.CONSENSUS, Testify.parser(), Witnessed.parser());

    private static final Rpc<RecallRequest, Recollection> RECALL =
            Rpc.of("witness.recall", TrafficClass.CONSENSUS, RecallRequest.parser(), Recollection.parser());

    @TempDir
    Path folder;

    /** The other node of the shard and the fourth node are up, and only those who know better are not. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyFromJustBeforeAWriteNeverServes(boolean reboots) throws Exception {
        try (var cluster = fourNodes()) {
            Node leader = cluster.node(0);
            Node node = cluster.node(1);
            leader.save("first");
            cluster.node(2).stop();
            node.stop();
            Path copy = copy(node.folder, folder.resolve("copy"));
            cluster.runUntil(node.start().groups()::isReady);
            leader.save("second");
            cluster.close();
            if (reboots) {
                cluster.cutPower();
            }
            restore(node, copy);

            cluster.node(2).start();
            node.start();
            assertStaysSilent(node);
            cluster.node(3).start();

            cluster.runUntil(node::hasRetired);
            assertThat(leader.start().items()).containsOnly("first", "second");
        }
    }

    /** The two voters have lost a witness, and so must hear from all their peers. The newcomer needs them to catch up. */
    @Test
    void aFormerVoterThatIsAskedBackHoldsUpNobody() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            List<Node> staying = List.of(cluster.node(0), cluster.node(1));
            Node former = cluster.node(2);
            Node wiped = cluster.node(3);
            cluster.settle();
            cluster.node(0).save("first");
            cluster.want(cluster.node(0), cluster.node(1), wiped);
            cluster.settle();
            cluster.runUntil(() -> former.replica().isEmpty()
                    && staying.stream()
                            .map(Node::witnesses)
                            .allMatch(witnesses -> witnesses.size() == 2 && witnesses.contains(wiped.id())));
            former.tap(RaftReplica.MESSAGE, (_, _, _) -> {
                throw new CallFailed.Refused("cut");
            });
            former.tap(RaftReplica.SNAPSHOT, (_, _, _) -> {
                throw new CallFailed.Refused("cut");
            });
            cluster.want(cluster.node(0), cluster.node(1), former);
            cluster.runUntil(() -> former.replica().isPresent());
            for (Node node : List.of(cluster.node(0), cluster.node(1), wiped)) {
                node.powerOff();
            }
            FileTree.delete(wiped.folder);

            wiped.start();
            for (Node node : staying) {
                node.start();
            }

            assertThat(cluster.node(0).items()).containsOnly("first");
        }
    }

    /** It has lost two witnesses, and so must allow for having acknowledged all that its peers have. It is cleared first. */
    @Test
    void aFormerVoterThatIsAskedBackAndRebootsTooHoldsUpNobody() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            List<Node> staying = List.of(cluster.node(0), cluster.node(1));
            Node former = cluster.node(2);
            List<Node> wiped = List.of(cluster.node(3), cluster.node(4));
            cluster.foundAnotherShard(cluster.node(0), cluster.node(1), cluster.node(4));
            cluster.settle();
            cluster.want(cluster.node(0), cluster.node(1), cluster.node(3));
            cluster.settle();
            cluster.runUntil(() -> former.replica().isEmpty()
                    && former.witnesses().size() == 4
                    && staying.stream().allMatch(node -> node.witnesses().size() == 3));
            cluster.node(0).save("first");
            former.tap(RaftReplica.MESSAGE, (_, _, _) -> {
                throw new CallFailed.Refused("cut");
            });
            former.tap(RaftReplica.SNAPSHOT, (_, _, _) -> {
                throw new CallFailed.Refused("cut");
            });
            cluster.want(cluster.node(0), cluster.node(1), former);
            cluster.runUntil(() -> former.replica().isPresent());
            cluster.cutPower();

            for (Node node : wiped) {
                FileTree.delete(node.folder);
                node.start();
            }
            former.start(transport -> Tap.install(transport, RECALL, (request, caller, real) -> {
                if (former.replica().isEmpty()) {
                    throw new CallFailed.Refused("not yet");
                }
                return real.handle(request, caller);
            }));
            for (Node node : staying) {
                node.start();
            }

            assertThat(cluster.node(0).items()).containsOnly("first");
        }
    }

    @Test
    void aWriteThatNoThirdNodeHasHeardOfIsNotConfirmed() throws Exception {
        try (var cluster = fourNodes()) {
            Node leader = cluster.node(0);
            leader.save("first");
            cluster.node(2).stop();
            cluster.node(3).stop();

            assertThatCode(() -> leader.append("second", Duration.ofSeconds(2))).isInstanceOf(GroupFailure.class);
        }
    }

    @Test
    void aSoleVoterShowsNoReaderAWriteThatItsWitnessesHaveNotHeardOf() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            Node voter = cluster.node(0);
            Node witness = cluster.startAnother();
            cluster.foundAnotherShard(witness);
            cluster.runUntil(() -> voter.witnesses().contains(witness.id()));
            cluster.settle();
            voter.save("first");
            witness.stop();

            assertThatCode(() -> voter.append("second", LIMBO)).isInstanceOf(GroupFailure.class);

            assertThat(answerOf(voter)).doesNotContain("second");
            witness.start();
            assertThat(voter.items()).contains("first");
        }
    }

    @Test
    void neitherASoleVoterNorItsNewcomerAppliesAnEntryThatItsWitnessesHaveNotHeardOf() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            Node voter = cluster.node(0);
            Node newcomer = cluster.startAnother();
            newcomer.holdsItsFiles = false;
            cluster.want(voter, newcomer);
            cluster.runUntil(() -> voter.witnesses().contains(newcomer.id())
                    && newcomer.replica()
                            .filter(replica -> replica.context().roster().names(newcomer.id()))
                            .isPresent());
            voter.save("first");
            cluster.runUntil(() -> newcomer.localItems().contains("first"));
            newcomer.tap(TESTIFY, (_, _, _) -> {
                throw new CallFailed.Refused("this witness is deaf");
            });

            assertThatCode(() -> voter.append("second", LIMBO)).isInstanceOf(GroupFailure.class);

            assertThat(answerOf(newcomer)).doesNotContain("second");
            assertThat(voter.localItems()).containsOnly("first");
            assertThat(newcomer.localItems()).containsOnly("first");
            cluster.close();
            newcomer.start();
            voter.start().save("third");
            assertThat(voter.items()).contains("first", "third");
        }
    }

    @Test
    void aMachineThatRemembersItsDiskDoesNotServeOnceACopyHasRunOnAnother() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node node = cluster.node(1);
            Node behind = cluster.node(2);
            leader.save("first");
            node.stop();
            Path disk = copy(node.folder, folder.resolve("copy"));
            Path bootFile = BootScopedFile.pathOf(node.id().toString());
            byte[] memory = Files.readAllBytes(bootFile);

            node.powerOff();
            cluster.runUntil(node.start().groups()::isReady);
            behind.stop();
            leader.save("second");
            cluster.close();

            restore(node, disk);
            Files.write(bootFile, memory);
            behind.start();
            node.start();

            cluster.runUntil(node::hasRetired);
            assertThat(leader.start().items()).containsOnly("first", "second");
        }
    }

    @Test
    void aDiskThatNamesNoWitnessesWaitsForEverySeed() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            cluster.settle();
            Node node = cluster.node(0);
            node.save("first");
            node.powerOff();
            Node seed = cluster.startAnother();
            seed.stop();
            node.seeds = List.of(node.address(), seed.address());

            assertStaysSilent(node.start());

            seed.start();
            assertThat(node.items()).containsOnly("first");
        }
    }

    @Test
    void disksThatWereAllPutBackAreKeptUntilAnOperatorTrustsThem() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            List<Node> nodes = List.of(cluster.node(0), cluster.node(1), cluster.node(2));
            cluster.node(0).save("first");
            cluster.close();
            for (Node node : nodes) {
                copy(node.folder, folder.resolve("copy-" + node.id()));
                node.start();
            }
            cluster.runUntil(() -> nodes.stream().allMatch(node -> node.groups().isReady()));
            cluster.close();
            for (Node node : nodes) {
                restore(node, folder.resolve("copy-" + node.id()));
                node.start();
            }
            assertStaysSilent(cluster.node(0));

            cluster.runUntil(() -> nodes.stream().allMatch(node -> node.groups().isWaitingForWitnesses()));
            nodes.subList(0, 2).forEach(node -> node.groups().witnesses().trustDisk());
            assertThat(cluster.node(0).items()).containsOnly("first");
            assertStaysSilent(cluster.node(2));
            cluster.node(2).groups().witnesses().trustDisk();

            cluster.runUntil(cluster.node(2).groups()::isReady);
            assertThat(cluster.node(0).items()).containsOnly("first");
            assertThat(nodes).noneMatch(Node::hasRetired);
        }
    }

    @Test
    void aShardWithAllItsReplicasServesAfterAPowerCutHoweverManyOthersAreAway() throws Exception {
        try (var cluster = new TestCluster(folder, 5)) {
            cluster.foundAnotherShard(cluster.node(0), cluster.node(3), cluster.node(4));
            cluster.foundAnotherShard(cluster.node(1), cluster.node(3), cluster.node(4));
            cluster.foundAnotherShard(cluster.node(2), cluster.node(3), cluster.node(4));
            List<Node> holders = List.of(cluster.node(0), cluster.node(1), cluster.node(2));
            cluster.runUntil(
                    () -> holders.stream().allMatch(node -> node.witnesses().size() == 4));
            cluster.settle();
            cluster.node(0).save("first");
            cluster.cutPower();

            for (Node node : holders) {
                node.start();
            }

            cluster.runUntil(
                    () -> holders.stream().allMatch(node -> node.replica().isPresent()));
            cluster.settle();
            cluster.node(1).save("second");
            assertThat(cluster.node(2).items()).containsOnly("first", "second");
            assertThat(holders).allMatch(node -> node.groups().replicas().size() == 1);

            cluster.node(3).start();
            cluster.runUntil(
                    () -> holders.stream().allMatch(node -> node.groups().isReady()));
            assertThat(holders).noneMatch(Node::hasRetired);
        }
    }

    /** The copy and the third node are a majority, so nothing is revived, and no new era would keep their versions apart from the lost ones. */
    @Test
    void namingItsWitnessAsGoneDoesNotClearACopy() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node node = cluster.node(1);
            Node third = cluster.node(2);
            leader.save("first");
            third.stop();
            node.stop();
            Path copy = copy(node.folder, folder.resolve("copy"));
            cluster.runUntil(node.start().groups()::isReady);
            leader.save("second");
            cluster.close();
            node.powerOff();
            restore(node, copy);
            third.start();
            cluster.runUntil(node.start().groups()::isWaitingForWitnesses);

            assertThat(third.revive("n0")).isEmpty();

            assertStaysSilent(node);
        }
    }

    /** It is the last copy of another shard. In this one it would be a majority with the third node, in the same era. */
    @Test
    void beingTheLastCopyOfOneShardDoesNotClearACopyOfAnother() throws Exception {
        try (var cluster = fourNodes()) {
            Node leader = cluster.node(0);
            Node node = cluster.node(1);
            Node third = cluster.node(2);
            leader.save("first");
            cluster.runUntil(() -> third.localItems().contains("first"));
            // An empty log is no copy, and the other shards elect their first leaders in their own time.
            cluster.runUntil(() -> Stream.of(new ShardId(1001), new ShardId(1002))
                    .allMatch(shard -> third.replica(shard)
                            .filter(replica -> replica.context().index() >= 0)
                            .isPresent()));
            third.stop();
            node.stop();
            Path copy = copy(node.folder, folder.resolve("copy"));
            cluster.runUntil(node.start().groups()::isReady);
            leader.save("second");
            cluster.close();
            node.powerOff();
            restore(node, copy);
            third.start();
            cluster.runUntil(node.start().groups()::isWaitingForWitnesses);

            Throwable refusal = catchThrowable(() -> third.reviveWithin(LIMBO.multipliedBy(2), "n0", "n3"));

            assertThat(node.replica()).as("the old copy's replica").isEmpty();
            assertThat(refusal).hasMessageContaining("trust");
            node.stop();
            assertThat(third.reviveWithin(TestCluster.PATIENCE, "n0", "n1", "n3")
                            .withoutCopy())
                    .as("only the shard whose holders are all named stays down")
                    .containsExactly(new ShardId(1000));
            assertThat(third.items()).containsOnly("first");
        }
    }

    @Test
    void aRebootedNodeThatSharesShardsWithOthersIsRevivedOnceItIsTrusted() throws Exception {
        try (var cluster = fourNodes()) {
            Node survivor = cluster.node(0);
            survivor.save("first");
            cluster.close();
            survivor.powerOff();
            cluster.node(3).start();
            cluster.runUntil(survivor.start().groups().witnesses()::trustDisk);

            assertThat(survivor.revive("n1", "n2")).contains(TestCluster.SHARD);

            assertThat(survivor.items()).containsOnly("first");
        }
    }

    @Test
    void theLastCopyCanBeRevivedAfterItsDiskWasTrusted() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node survivor = cluster.node(0);
            survivor.save("first");
            cluster.node(1).stop();
            cluster.node(2).stop();
            cluster.runUntil(survivor.groups().witnesses()::trustDisk);

            survivor.revive("n1", "n2");

            assertThat(survivor.items()).containsOnly("first");
        }
    }

    private TestCluster fourNodes() throws IOException {
        var cluster = new TestCluster(folder, 4);
        cluster.spreadShardsOverFourNodes();
        cluster.settle();
        return cluster;
    }

    private static String answerOf(Node node) {
        return answerOf(node, LIMBO);
    }

    static String answerOf(Node node, Duration patience) {
        try {
            return node.query(ByteString.EMPTY, patience);
        } catch (NotApplied _) {
            return "";
        }
    }

    static void restore(Node node, Path copy) throws IOException {
        FileTree.delete(node.folder);
        copy(copy, node.folder);
    }

    static void assertStaysSilent(Node node) {
        await("the disk stays silent")
                .atMost(TestCluster.PATIENCE)
                .during(LIMBO)
                .until(() -> node.replica().isEmpty() && !node.hasRetired());
    }
}
