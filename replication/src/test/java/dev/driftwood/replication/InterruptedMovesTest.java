package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.replica.Gates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A newcomer takes a voter's place, not everyone hears of it, and the leader dies for good. The rest must carry on. */
class InterruptedMovesTest {
    private TestCluster cluster;
    private Node leader;
    private Node leaving;
    private Node staying;
    private Node newcomer;

    @BeforeEach
    void letTheNewcomerListen(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 4);
        leader = cluster.node(0);
        leaving = cluster.node(1);
        staying = cluster.node(2);
        newcomer = cluster.node(3);
        // Two can be restarted while the leader is down only if the voter that is leaving remains their witness.
        cluster.foundAnotherShard(leader, leaving, staying);
        cluster.spreadShardsOverFourNodes();
        cluster.settle();
        leader.append("saved");
        newcomer.holdsItsFiles = false;
        cluster.want(leader, staying, newcomer);
        cluster.runUntil(() -> knowsOfTheListener(newcomer) && knowsOfTheListener(staying));
        cluster.runUntil(() -> newcomer.witnesses().size() == 3);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aVoterThatMissedTheMoveVotesForTheNewcomer() throws Exception {
        staying.stop();
        finishTheMove();
        theRestCarryOnAfterRestarting(staying);
    }

    @Test
    void aNewcomerThatMissedItsPromotionVotes() throws Exception {
        Gates.shut(newcomer.replica().orElseThrow());
        finishTheMove();
        theRestCarryOnAfterRestarting(newcomer);
    }

    @Test
    void aLeaderIsElectedInTheMiddleOfAPromotion() throws Exception {
        onlyTheLeaverHearsOfTheNextChange();
        theRestCarryOnAfterRestarting(staying, newcomer);
    }

    @Test
    void aVoterThatIsLeavingDoesNotBlockThoseWhoMissedItsRemoval() throws Exception {
        newcomer.holdsItsFiles = true;
        // The removal waits for the map to hear of the promotion, which it does only in runUntil.
        await().atMost(TestCluster.PATIENCE).until(() -> countsFourVoters(staying) && countsFourVoters(newcomer));
        onlyTheLeaverHearsOfTheNextChange();
        theRestCarryOnAfterRestarting(staying, newcomer);
    }

    @Test
    void aLeaderThatIsElectedInTheMiddleOfARemovalLetsTheLeaverGo() throws Exception {
        newcomer.holdsItsFiles = true;
        await().atMost(TestCluster.PATIENCE).until(() -> countsFourVoters(staying) && countsFourVoters(newcomer));
        Gates.shut(leaving.replica().orElseThrow());
        Gates.shut(newcomer.replica().orElseThrow());
        cluster.runUntil(() -> !leader.leads());
        theRestCarryOnAfterRestarting(leaving, newcomer);
        cluster.runUntil(() -> leaving.replica().isEmpty());
    }

    @Test
    void aDeadLeaverGoesWithoutWaitingForTheMap() {
        leaving.stop();
        newcomer.holdsItsFiles = true;
        Set<NodeId> wanted = Set.of(leader.id(), staying.id(), newcomer.id());
        await().atMost(TestCluster.PATIENCE)
                .until(() -> staying.replica()
                        .orElseThrow()
                        .context()
                        .roster()
                        .voters()
                        .equals(wanted));
    }

    @Test
    void twoVotersCarryOnIfTheNewcomerFailsJustAsItReplacesALostOne() throws Exception {
        leaving.stop();
        leaving.isDeclaredLost = true;
        cluster.publish();
        Gates.shut(newcomer.replica().orElseThrow());

        newcomer.holdsItsFiles = true;

        cluster.runUntil(() -> Gates.electorates(staying.replica().orElseThrow()).stream()
                .anyMatch(voters -> voters.contains(newcomer.id())));
        staying.save("after");
        assertThat(leader.items()).startsWith("saved", "after");
    }

    @Test
    void aVoterThatWasDeclaredLostStaysWhileItStandsInForAnother() throws Exception {
        Gates.shut(staying.replica().orElseThrow());
        leaving.isDeclaredLost = true;
        cluster.publish();
        leader.save("meanwhile");

        newcomer.holdsItsFiles = true;

        cluster.runUntil(() -> leader.replica()
                .filter(replica -> replica.context().roster().voters().contains(newcomer.id()))
                .isPresent());
        leader.save("after");
        assertThat(leader.items()).containsOnly("saved", "meanwhile", "after");
    }

    /** The map still has three voters, of which two are left. */
    @Test
    void aShardThatLosesBothTheLeaverAndTheNewcomerDuringThePromotionCanBeRevived() throws Exception {
        leaving.stop();
        Gates.shut(newcomer.replica().orElseThrow());
        newcomer.holdsItsFiles = true;
        cluster.runUntil(() -> Gates.electorates(staying.replica().orElseThrow()).stream()
                .anyMatch(voters -> voters.contains(newcomer.id())));
        newcomer.stop();

        assertThat(staying.revive("n1", "n3")).contains(TestCluster.SHARD);

        cluster.want(leader, staying);
        cluster.settle();
        staying.save("after");
        assertThat(leader.items()).containsOnly("saved", "after");
    }

    /** Each write reached three of the four voters, and so one of the two that are left. */
    @Test
    void aShardThatLosesTwoOfFourVotersIsRevivedWithAllThatItSaved() throws Exception {
        cluster.want(leader, leaving, staying, newcomer);
        newcomer.holdsItsFiles = true;
        cluster.settle();

        theRevivalKeepsWhatOnlyTheNewcomerHas();
    }

    @Test
    void aShardIsRevivedFromItsListenerIfThatHasMoreThanTheVoterThatIsLeft() throws Exception {
        theRevivalKeepsWhatOnlyTheNewcomerHas();
    }

    /** A shard that has never split does not know where its range ends, but its neighbour is not its child. */
    @Test
    void anEmptyReplicaOfAnotherShardDoesNotMakeTheShorterLogWin() throws Exception {
        var holders = new CommittedMembers(0, Set.of(leader.id(), leaving.id(), staying.id()), Set.of());
        cluster.hearOf(new CompletedSplit(new ShardId(7), HashRange.ALL.upperHalf(), holders));

        theRevivalKeepsWhatOnlyTheNewcomerHas();
    }

    @Test
    void aShardIsNotRevivedWhileANewcomerThatMayHaveMoreIsSilentAndNotNamed() throws Exception {
        List.of(leader, leaving, newcomer).forEach(Node::stop);

        assertThatThrownBy(() -> staying.revive("n0", "n1")).hasMessageContaining("n3");
        assertThat(staying.reviveWithin(TestCluster.PATIENCE, "n0", "n1", "n3").withoutCopy())
                .as("only the shard whose holders are all named stays down")
                .containsExactly(new ShardId(1001));
        assertThat(staying.items()).containsExactly("saved");
    }

    @Test
    void aShardThatStillHasAMajorityDuringAMoveIsNotRevived() throws Exception {
        leaving.stop();
        newcomer.stop();

        assertThat(staying.revive("n1", "n3")).doesNotContain(TestCluster.SHARD);
    }

    private void theRevivalKeepsWhatOnlyTheNewcomerHas() throws Exception {
        Gates.shut(staying.replica().orElseThrow());
        leader.save("missed");
        cluster.runUntil(() -> newcomer.localItems().contains("missed"));
        List.of(leader, leaving, staying).forEach(Node::stop);
        staying.start();

        assertThat(staying.revive("n0", "n1")).contains(TestCluster.SHARD);

        newcomer.holdsItsFiles = true;
        cluster.want(staying, newcomer);
        cluster.settle();
        staying.save("after");
        assertThat(staying.items()).containsOnly("saved", "missed", "after");
    }

    private void onlyTheLeaverHearsOfTheNextChange() {
        Gates.shut(staying.replica().orElseThrow());
        Gates.shut(newcomer.replica().orElseThrow());
        newcomer.holdsItsFiles = true;
        cluster.runUntil(() -> !leader.leads());
    }

    private void finishTheMove() {
        newcomer.holdsItsFiles = true;
        cluster.settle();
        cluster.runUntil(() -> leaving.replica().isEmpty());
    }

    private void theRestCarryOnAfterRestarting(Node... behind) throws IOException, GroupFailure {
        leader.stop();
        for (Node node : behind) {
            node.stop();
            node.start();
        }
        cluster.publish();
        assertThat(staying.items()).containsExactly("saved");
        assertThat(staying.append("after")).isEqualTo(2);
    }

    private static boolean countsFourVoters(Node node) {
        return node.replica()
                .filter(replica -> replica.context().roster().voters().size() == 4)
                .isPresent();
    }

    private boolean knowsOfTheListener(Node node) {
        return node.replica()
                .filter(replica -> replica.context().roster().listeners().equals(Set.of(newcomer.id())))
                .isPresent();
    }
}
