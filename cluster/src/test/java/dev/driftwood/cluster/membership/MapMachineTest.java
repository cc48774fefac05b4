package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.cluster.membership.wire.Drain;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.MapResult.Refusal;
import dev.driftwood.cluster.membership.wire.Report;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Members;
import dev.driftwood.replication.map.Role;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MapMachineTest {
    private final ClusterMap first = Members.founded(3, 3);
    private final SimulatedCluster cluster = new SimulatedCluster(first, 0);
    private final Member s0 = Members.storage(0, 3);

    @Test
    void aDeposedStewardsRevisionIsRefused() {
        var revision = MapUpdates.between(first, first.next(List.of(s0.withLost(true)), List.of()));
        cluster.join(Members.storage(3, 3));

        assertThat(cluster.apply(MapCommand.newBuilder().setRevise(revision))).isEqualTo(Refusal.OUTDATED);
        assertThat(cluster.apply(MapCommand.newBuilder().setRevise(MapUpdates.whole(first))))
                .isEqualTo(Refusal.OUTDATED);
    }

    @Test
    void aCommandFromWhichNoMapCanBeMadeIsRefusedAndStopsNobody() {
        var badName = MapCommand.newBuilder();
        badName.getJoinBuilder().setNode("no id");
        var addressThatCannotBeReadBack = MapCommand.newBuilder();
        addressThatCannotBeReadBack
                .getJoinBuilder()
                .setNode(Members.storage(3, 3).id().toString())
                .setProfile(MapUpdates.profileOf(s0).toBuilder().setAddress("[[]]:1"));
        var unknownNode = MapCommand.newBuilder();
        unknownNode.getReviseBuilder().setBaseEpoch(first.epoch()).addForgotten(7);
        var childWithoutVoters = MapCommand.newBuilder();
        childWithoutVoters
                .getReportBuilder()
                .addSplitsBuilder()
                .setParent(1)
                .getChildBuilder()
                .setGroup(99);

        assertThat(List.of(
                        MapCommand.newBuilder(), badName, addressThatCannotBeReadBack, unknownNode, childWithoutVoters))
                .map(cluster::apply)
                .containsOnly(Refusal.MALFORMED);
        assertThat(cluster.map().epoch()).isEqualTo(first.epoch());
    }

    @Test
    void aChildHasAHistoryThoughItsVotersHaveNeverChanged() {
        var parent = first.shards().getFirst().id();
        var split = MapCommand.newBuilder();
        split.getReportBuilder()
                .addSplitsBuilder()
                .setParent(parent.value())
                .setFirstHash(first.rangeOf(parent).orElseThrow().upperHalf().first())
                .getChildBuilder()
                .setGroup(99)
                .addNodes(s0.id().toString());

        cluster.apply(split);

        assertThat(cluster.map().groups())
                .filteredOn(GroupPlacement::hasHistory)
                .map(group -> group.id().value())
                .containsExactly(99);
    }

    @Test
    void aLateJoinCannotOustTheDiskThatCameAfterIt() {
        Member late = Members.withNewDisk(s0);
        Member current = Members.withNewDisk(late);
        cluster.join(current);

        assertThat(cluster.join(late, s0.id().toString())).isEqualTo(Refusal.OUTDATED);
        assertThat(cluster.map().memberNamed("s0")).contains(current);
    }

    @Test
    void aLateReportDoesNotTurnTheMapBack() {
        cluster.join(Members.withNewDisk(s0));
        GroupPlacement moved = cluster.settle().map().groups().get(1);
        var report = Report.newBuilder();
        report.addGroupsBuilder()
                .setGroup(moved.id().value())
                .addAllNodes(
                        first.holders(moved.id()).stream().map(NodeId::toString).toList());

        cluster.apply(MapCommand.newBuilder().setReport(report));

        assertThat(cluster.map().group(moved.id())).contains(moved);
    }

    @Test
    void aDrainThatWouldLeaveTooFewCopiesIsRefused() {
        assertThat(cluster.drain("s0")).isEqualTo(Refusal.TOO_FEW_NODES);
        assertThat(cluster.drain("s9")).isEqualTo(Refusal.NO_SUCH_NODE);

        cluster.join(Members.storage(3, 3));

        assertThat(cluster.drain("s0")).isEqualTo(Refusal.NONE);
        assertThat(cluster.drain("s0")).isEqualTo(Refusal.NONE);
        assertThat(cluster.drain("s1")).isEqualTo(Refusal.TOO_FEW_NODES);
    }

    /** A lost voter goes just before its successor is promoted, and a revival leaves only one. */
    @Test
    void aShardThatIsShortOfAVoterDoesNotLetAnotherNodeBeDrained() {
        GroupPlacement shard = first.group(first.shards().getFirst().id()).orElseThrow();
        var report = Report.newBuilder();
        report.addGroupsBuilder()
                .setGroup(shard.id().value())
                .setIndex(1)
                .addAllNodes(
                        shard.voters().stream().limit(2).map(NodeId::toString).toList());
        cluster.apply(MapCommand.newBuilder().setReport(report));

        assertThat(cluster.drain("s0")).isEqualTo(Refusal.TOO_FEW_NODES);
    }

    /** V37 allowed such a change of role, and its entries still apply as they did. */
    @Test
    void aClusterIsNotSettledWhileAComputeNodeHasReplicasWithNowhereToGo() {
        var grown = new SimulatedCluster(first, 0).withSplits().settle();
        assertThat(grown.status().settled()).isTrue();

        grown.state.takeCommandsFrom(FormatVersion.V37);
        grown.join(new Member(s0.id(), Role.COMPUTE, s0.rack(), s0.address()));
        assertThat(grown.settle().status().settled()).as("settled").isFalse();

        grown.join(Members.storage(3, 3));
        assertThat(grown.settle().status().settled()).isTrue();
    }

    @Test
    void aChangeOfRoleThatLeavesTooFewStorageNodesIsRefusedLikeADrain() {
        assertThat(cluster.join(new Member(s0.id(), Role.COMPUTE, s0.rack(), s0.address())))
                .as("the change of role")
                .isEqualTo(Refusal.TOO_FEW_NODES);

        cluster.join(Members.storage(3, 3));
        assertThat(cluster.join(new Member(s0.id(), Role.COMPUTE, s0.rack(), s0.address())))
                .isEqualTo(Refusal.NONE);
        assertThat(cluster.settle().map().groupsOn(s0.id())).isEmpty();
    }

    @Test
    void aDrainSaysWhyItWaitsAndCanBeCancelled() {
        Member receiver = Members.storage(3, 3);
        cluster.join(receiver);
        cluster.placementExclusions = new PlacementExclusions(Set.of(receiver.id()), Set.of());
        cluster.drain("s0");

        assertThat(cluster.settle().status().nodes())
                .flatExtracting(ClusterStatus.Node::drainObstacles)
                .containsExactly("s3 could take its replicas, but is short of room");

        cluster.apply(MapCommand.newBuilder()
                .setDrain(Drain.newBuilder().setName("s0").setCancels(true)));

        assertThat(cluster.settle().status().nodes())
                .allMatch(node ->
                        node.state().equals("up") && node.drainObstacles().isEmpty());
    }

    @Test
    void aNodeThatMayHaveBecomeAVoterIsNotForgottenBeforeItsGroupReports() {
        GroupPlacement group = first.groups().get(1);
        NodeId newcomer = Members.storage(3, 3).id();

        GroupPlacement calledOff =
                group.withWanted(List.of(newcomer), newcomer).withWanted(group.voters(), group.preferredLeader());

        assertThat(calledOff.hosts()).contains(newcomer);
        assertThat(calledOff.withVoters(group.voters(), 0).hosts()).doesNotContain(newcomer);
    }

    @Test
    void aDiskThatIsPutBackRegainsItsNameOnlyFromASilentSuccessor() {
        Member successor = Members.withNewDisk(s0);
        cluster.join(successor);

        cluster.bringBack(s0.id());
        assertThat(cluster.map().memberNamed("s0")).contains(successor);

        cluster.silence(successor.id());
        cluster.bringBack(s0.id());
        assertThat(cluster.map().memberNamed("s0")).contains(s0);
    }
}
