package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FileTree;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Barrier;
import dev.driftwood.replication.wire.BarrierRequest;
import dev.driftwood.replication.witness.LogPosition;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevivalTest {
    private static final Rpc<BarrierRequest, Barrier> TERM =
            Rpc.of("raft.term", TrafficClass.CONSENSUS, BarrierRequest.parser(), Barrier.parser());

    /** A revival takes two terms, and a restart another. */
    private static final int ELECTIONS_MISSED = 3;

    @TempDir
    Path folder;

    @Test
    void theLastCopyCarriesOnEvenIfTheOthersComeBackWithMore() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node survivor = cluster.node(1);
            Node third = cluster.node(2);
            third.stop();
            assertThat(survivor.revive("n2")).as("while there is a majority").isEmpty();
            assertThatThrownBy(() -> survivor.revive("n0", "n2")).hasMessageContaining("n0");
            leader.append("kept");
            survivor.stop();
            third.start();
            leader.save("lost");
            cluster.close();
            survivor.start();

            assertThat(survivor.revive("n0", "n2")).containsExactly(TestCluster.SHARD);

            assertThat(survivor.revive("n0", "n2")).as("asked again").isEmpty();
            survivor.append("later");
            leader.start();
            third.start();
            cluster.publish();
            cluster.runUntil(() -> leader.hasRetired() && third.hasRetired());
            cluster.retire(leader, third);
            cluster.want(leader, survivor, third);
            cluster.runUntil(() ->
                    leader.localItems().contains("later") && third.localItems().contains("later"));
            cluster.settle();
            assertThat(leader.items()).containsExactly("kept", "later");
        }
    }

    @Test
    void bannedDisksThatReturnTogetherAskForThemselves() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            List<Node> banned = banAllButTheFirst(cluster);

            for (Node node : banned) {
                node.start(
                        transport -> transport.refuseCallsFrom(cluster.node(0).id()::equals));
            }

            await().atMost(TestCluster.PATIENCE).until(() -> banned.stream().anyMatch(Node::hasRetired));
        }
    }

    /** It gossips with the other two, which are down. */
    @Test
    void aBannedDiskAsksThoseThatAreNotItsNeighboursToo() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node banned = banAllButTheFirst(cluster).getFirst();
            cluster.node(3).stop();

            banned.start(transport -> transport.refuseCallsFrom(cluster.node(0).id()::equals));

            await().atMost(TestCluster.PATIENCE).until(banned::hasRetired);
        }
    }

    @Test
    @ExpectedToFail(issue = "Two banned disks serve old data while they reach nobody else", with = "what they serve")
    void bannedDisksThatReachOnlyEachOtherServeNothingOld() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            List<Node> banned = banAllButTheFirst(cluster);
            cluster.node(0).stop();

            for (Node node : banned) {
                node.start();
            }

            assertThat(catchThrowable(banned.getFirst()::items))
                    .as("what they serve")
                    .isInstanceOf(NotApplied.class);
        }
    }

    private static List<Node> banAllButTheFirst(TestCluster cluster) throws GroupFailure {
        cluster.settle();
        cluster.node(0).save("old");
        List<Node> others = List.of(cluster.node(1), cluster.node(2));
        cluster.runUntil(() -> others.stream()
                .allMatch(node ->
                        node.localItems().contains("old") && node.witnesses().size() == 2));
        others.forEach(Node::stop);
        assertThat(cluster.node(0).revive("n1", "n2")).containsExactly(TestCluster.SHARD);
        cluster.node(0).save("new");
        return others;
    }

    /** The two that are given up were only cut off, and have had more elections than the survivor knows of. */
    @Test
    void theLastCopyConfirmsNoReadOfALeaderFromBeforeTheRevival() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node survivor = cluster.node(1);
            List<Node> others = List.of(cluster.node(0), cluster.node(2));
            cluster.node(0).save("kept");
            cluster.runUntil(() -> survivor.localItems().contains("kept"));
            survivor.stop();
            for (int election = 0; election < ELECTIONS_MISSED; election++) {
                cluster.node(0).stop();
                cluster.node(0).start();
                cluster.node(0).save("lost");
            }
            others.forEach(Node::stop);
            survivor.start();
            assertThat(survivor.revive("n0", "n2")).containsExactly(TestCluster.SHARD);
            survivor.save("later");
            NodeId revived = survivor.id();
            survivor.stop();
            // A node that has joined since, or that V37 revived, knows of no ban.
            Files.delete(survivor.folder.resolve("revival"));
            for (Node node : others) {
                node.start();
                refuse(node, RaftReplica.MESSAGE, revived::equals);
                refuse(node, TERM, _ -> true);
            }
            survivor.start();
            // Without a new map, which would tell the others of the revival.
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> leads(survivor) && others.stream().anyMatch(RevivalTest::leads));

            assertThat(others)
                    .as("those that would answer without the later write")
                    .noneMatch(
                            node -> leads(node) && replicaOf(node).awaitFresh(Deadline.after(Duration.ofSeconds(2))));
        }
    }

    /** Nothing that the second survivor can reach has heard of the first revival. */
    @Test
    void aRevivalThatKnowsNothingOfAnEarlierOneStillBeginsALaterEra() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).save("kept");
            Node first = cluster.node(0);
            Node second = cluster.node(1);
            cluster.runUntil(() -> second.localItems().contains("kept"));
            second.stop();
            cluster.node(2).stop();
            assertThat(first.revive("n1", "n2")).containsExactly(TestCluster.SHARD);
            first.save("lost");
            RecoveryEpoch lost = RecoveryEpoch.of(replicaOf(first).context().index());
            first.stop();

            assertThat(second.start().revive("n0", "n2")).containsExactly(TestCluster.SHARD);

            second.save("later");
            assertThat(RecoveryEpoch.of(replicaOf(second).context().index()).number())
                    .isGreaterThan(lost.number());
        }
    }

    /** It was told of its removal in a term that neither it nor the survivor has been in. */
    @Test
    void aFormerVoterCanComeBackToAGroupThatWasRevivedInAnEarlierTerm() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node leader = cluster.node(0);
            Node survivor = cluster.node(1);
            Node former = cluster.node(2);
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            leader.save("kept");
            former.stop();
            cluster.want(leader, survivor, cluster.node(3));
            cluster.settle();
            cluster.runUntil(
                    () -> replicaOf(survivor).context().roster().voters().size() == 3
                            && !replicaOf(survivor).context().roster().names(former.id()));
            Gates.shut(replicaOf(survivor));
            leader.save("lost");
            for (int election = 0; election < 2 * ELECTIONS_MISSED; election++) {
                leader.stop();
                leader.start().save("lost");
            }
            former.start();
            cluster.publish();
            cluster.runUntil(() -> Files.exists(former.shardFolder().resolve("removed")));
            List.of(leader, cluster.node(3), survivor).forEach(Node::stop);
            assertThat(survivor.start().revive("n0", "n3")).contains(TestCluster.SHARD);

            cluster.want(survivor, former);

            cluster.settle();
            assertThat(former.items()).containsOnly("kept");
        }
    }

    /** The shard has kept its majority, but each of its two survivors has lost two of its three witnesses. */
    @Test
    void aNodeThatRevivesNothingStopsWaitingForWitnessesThatAreGone() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node heir = cluster.node(0);
            Node other = cluster.node(1);
            cluster.foundAnotherShard(heir, cluster.node(2), cluster.node(3));
            cluster.foundAnotherShard(heir, other, cluster.node(3));
            cluster.runUntil(
                    () -> heir.witnesses().size() == 3 && other.witnesses().size() == 3);
            cluster.settle();
            heir.save("kept");
            cluster.node(2).stop();
            cluster.node(3).stop();
            cluster.runUntil(() ->
                    heir.groups().isWaitingForWitnesses() && other.groups().isWaitingForWitnesses());

            heir.revive("n2", "n3");

            cluster.runUntil(() -> !other.groups().isWaitingForWitnesses());
            heir.save("later");
        }
    }

    /** The two that were given up were only cut off. They have had more elections, and have replaced the survivor. */
    @Test
    void aRevivedReplicaIsNotDeletedAtTheWordOfThoseThatItHasOutlived() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node survivor = cluster.node(0);
            survivor.save("kept");
            Applied before = Gates.applied(replicaOf(survivor));
            cluster.node(1).stop();
            cluster.node(2).stop();
            assertThat(survivor.revive("n1", "n2")).containsExactly(TestCluster.SHARD);
            survivor.save("later");
            Applied theirs = before.toBuilder()
                    .setTerm(replicaOf(survivor).term() + 1)
                    .setIndex(before.getIndex() + 1)
                    .build();

            Gates.remove(survivor.groups(), replicaOf(survivor), theirs);

            assertThat(survivor.localItems()).contains("kept", "later");
        }
    }

    @Test
    void aGroupWithoutACopyIsMadeEmptyOnlyIfItIsNamed() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node survivor = cluster.node(0);
            survivor.save("lost");
            LogPosition end = Gates.shutAtEnd(replicaOf(survivor));
            cluster.close();
            Gates.discard(TestCluster.SHARD, survivor.shardFolder(), end);
            FileTree.delete(survivor.shardFolder().resolve("damaged"));

            RevivalPlan plan = survivor.start().reviveWithin(TestCluster.PATIENCE, "n1", "n2");

            assertThat(plan.withoutCopy()).containsExactly(TestCluster.SHARD);
            assertThat(plan.steps()).isEmpty();
            var named = new Revival.Request(Set.of("n1", "n2"), Set.of(TestCluster.SHARD), Map.of(), false);
            survivor.groups().revive(named, Deadline.after(TestCluster.PATIENCE));
            survivor.save("later");
            assertThat(survivor.items()).containsOnly("later");
        }
    }

    @Test
    void aDryRunChangesNothingAndBansNobody() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node survivor = cluster.node(0);
            survivor.save("kept");
            cluster.node(1).stop();
            cluster.node(2).stop();

            var request = new Revival.Request(Set.of("n1", "n2"), Set.of(TestCluster.SHARD), Map.of(), true);
            RevivalPlan plan = survivor.groups().revive(request, Deadline.after(TestCluster.PATIENCE));

            assertThat(plan.steps())
                    .singleElement()
                    .matches(step -> step.source().isPresent());
            cluster.node(1).start().save("later");
            assertThat(cluster.node(1).items()).containsOnly("kept", "later");
            assertThat(RecoveryEpoch.of(replicaOf(survivor).context().index()).number())
                    .isZero();
        }
    }

    @Test
    void aRevivalThatIsCutShortAfterItsFenceIsFinishedByTheNext() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node survivor = cluster.node(0);
            survivor.save("kept");
            cluster.node(1).stop();
            cluster.node(2).stop();
            refuse(survivor, Revival.RESTART, _ -> true);
            assertThatThrownBy(() -> survivor.revive("n1", "n2")).isInstanceOf(OutcomeUnknown.class);
            survivor.stop();
            survivor.start();
            Node banned = cluster.node(1).start();
            cluster.runUntil(banned::hasRetired);
            banned.stop();

            assertThat(survivor.revive("n1", "n2")).containsExactly(TestCluster.SHARD);

            assertThat(survivor.items()).containsOnly("kept");
        }
    }

    /** By its own log, it and the former holder are still a majority. */
    @Test
    void aLastCopyThatSleptThroughAMoveIsRevived() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node sleeper = cluster.node(1);
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            cluster.node(0).save("kept");
            cluster.runUntil(() -> sleeper.localItems().contains("kept"));
            sleeper.stop();
            cluster.want(cluster.node(0), sleeper, cluster.node(3));
            cluster.settle();
            cluster.runUntil(() -> Files.exists(cluster.node(2).shardFolder().resolve("removed")));
            List.of(cluster.node(0), cluster.node(3)).forEach(Node::stop);
            sleeper.start();
            cluster.publish();

            assertThat(sleeper.revive("n0", "n3")).contains(TestCluster.SHARD);

            assertThat(sleeper.items()).containsOnly("kept");
        }
    }

    @Test
    void aGroupWhoseLastHolderHasNothingIsRevivedFromAFormerOne() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node former = cluster.node(2);
            Node holder = cluster.node(3);
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            cluster.node(0).save("kept");
            cluster.runUntil(() -> former.localItems().contains("kept"));
            former.stop();
            cluster.want(cluster.node(0), cluster.node(1), holder);
            cluster.settle();
            LogPosition end = Gates.shutAtEnd(replicaOf(holder));
            cluster.close();
            Gates.discard(TestCluster.SHARD, holder.shardFolder(), end);
            holder.start();
            former.start();
            cluster.publish();

            assertThat(holder.revive("n0", "n1")).contains(TestCluster.SHARD);

            assertThat(holder.revive("n0", "n1")).as("before the map has heard").isEmpty();
            assertThat(former.items()).containsOnly("kept");
        }
    }

    @Test
    void aFormerHolderThatHasMoreThanTheLastOneIsWaitedForAndRevived() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node leader = cluster.node(0);
            Node sleeper = cluster.node(1);
            Node former = cluster.node(2);
            Node newcomer = cluster.node(3);
            cluster.addTwoWitnesses();
            cluster.settle();
            leader.save("first");
            cluster.runUntil(() -> sleeper.localItems().contains("first"));
            sleeper.stop();
            leader.save("second");
            cluster.moveAndStop(former, leader, sleeper, newcomer);
            List.of(leader, newcomer).forEach(Node::stop);
            sleeper.start();
            cluster.publish();

            assertThatThrownBy(() -> sleeper.revive("n0", "n3"))
                    .as("while it is down")
                    .hasMessageContaining(former.id() + "] may have a newer copy");
            former.start();
            cluster.publish();
            assertThat(sleeper.revive("n0", "n3")).contains(TestCluster.SHARD);

            assertThat(sleeper.revive("n0", "n3")).as("asked again").isEmpty();
            cluster.want(sleeper, former);
            cluster.settle();
            assertThat(sleeper.items()).containsOnly("first", "second");
        }
    }

    private static boolean leads(Node node) {
        return node.replica().filter(Replica::isLeader).isPresent();
    }

    private static LocalReplica replicaOf(Node node) {
        return (LocalReplica) node.replica().orElseThrow();
    }

    private static <Q extends MessageLite, R extends MessageLite> void refuse(
            Node node, Rpc<Q, R> rpc, Predicate<NodeId> from) {
        node.tap(rpc, (request, caller, real) -> {
            if (from.test(caller.node())) {
                throw new CallFailed.Refused("cut off");
            }
            return real.handle(request, caller);
        });
    }
}
