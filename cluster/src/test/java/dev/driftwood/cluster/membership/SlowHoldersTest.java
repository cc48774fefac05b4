package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.cluster.balance.SlowDisks;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Members;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard depends on a slow disk only for as long as a move takes. */
class SlowHoldersTest {
    private static final Duration REMEMBERED = Duration.ofMinutes(1);
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final SimulatedCluster cluster = new SimulatedCluster(Members.founded(12, 6), 0);
    private final SlowDiskTracker tracker = new SlowDiskTracker(REMEMBERED);
    private final List<NodeId> holders = cluster.map().holders(new ShardId(1));
    private final Set<NodeId> two = Set.of(holders.get(0), holders.get(1));
    private Set<NodeId> receivers = Set.of();

    @Test
    void replicasLeaveTwoSlowDisksAndKeepTheirRacksThoughAThirdHolderIsDown() {
        cluster.silence(holders.get(2));

        pass(A_WHILE, two);

        assertThat(two)
                .allSatisfy(slow -> assertThat(cluster.map().groupsOn(slow)).isEmpty());
        assertThat(shards())
                .allSatisfy(shard -> assertThat(shard.voters())
                        .extracting(voter ->
                                cluster.map().member(voter).orElseThrow().rack())
                        .hasSize(3)
                        .doesNotHaveDuplicates());
    }

    @Test
    void butNotIfThatWouldPutTwoInOneRack() {
        var lopsided = new SimulatedCluster(Members.founded(4, 3), 0);
        Set<NodeId> aloneInItsRack = Set.of(Members.storage(1, 3).id());
        lopsided.placementExclusions = new PlacementExclusions(
                Set.of(), Set.of(), new SlowDisks(aloneInItsRack, aloneInItsRack, aloneInItsRack));

        assertThat(lopsided.settle().copies).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aSlowDiskTakesTheReplicasOfItsOnlyRackMate(boolean isStillSlow, boolean isMateLost) {
        var small = new SimulatedCluster(Members.founded(6, 3), 0);
        Set<NodeId> slow = Set.of(Members.storage(0, 3).id());
        small.placementExclusions = new PlacementExclusions(Set.of(), Set.of(), new SlowDisks(slow, slow, slow));
        assertThat(small.settle().map().groupsOn(Members.storage(0, 3).id())).isEmpty();
        if (!isStillSlow) {
            small.placementExclusions =
                    new PlacementExclusions(Set.of(), Set.of(), new SlowDisks(Set.of(), Set.of(), slow));
        }

        if (isMateLost) {
            small.lose(Members.storage(3, 3).id());
        } else {
            small.drain(Members.storage(3, 3).name());
        }

        assertThat(small.settle().map().groups())
                .allMatch(group -> group.voters().containsAll(slow));
    }

    @Test
    void noneGoesToADiskThatTurnedSlowAMomentLater() {
        pass(Duration.ofSeconds(3), Set.of(holders.get(0)));
        pass(Duration.ofSeconds(5), two);

        assertThat(cluster.copies).isNotEmpty().doesNotContainAnyElementsOf(two);
    }

    @Test
    void aDiskThatLooksQuickInBetweenIsFoundToo() {
        for (int i = 0; i < 4; i++) {
            pass(Duration.ofSeconds(2), two);
            pass(Duration.ofSeconds(5), Set.of());
        }

        assertThat(cluster.copies).isNotEmpty();
    }

    @Test
    void nothingMovesForStallsOrWhileManyAreSlowOrForADiskThatIsBeingFilled() {
        for (int stall = 0; stall < 3; stall++) {
            pass(SlowDiskTracker.LASTING, two);
            pass(SlowDiskTracker.RECOVERY, Set.of());
        }
        pass(A_WHILE, Set.copyOf(holders));
        receivers = two;
        pass(A_WHILE, two);

        assertThat(cluster.copies).isEmpty();
    }

    @Test
    void movesThatAreUnderWayAreCalledOffWhenTheDiskRecovers() {
        cluster.map().members().forEach(member -> cluster.stuck.add(member.id()));
        pass(A_WHILE, two);
        assertThat(shards()).anyMatch(GroupPlacement::isMoving);

        pass(SlowDiskTracker.RECOVERY, Set.of());

        assertThat(shards()).noneMatch(GroupPlacement::isMoving);
    }

    @Test
    void aDiskThatLooksQuickOnceItIsEmptyGetsItsShareBackOnlyMuchLater() {
        pass(A_WHILE, two);
        pass(REMEMBERED, Set.of());
        assertThat(cluster.copies).isNotEmpty().doesNotContainAnyElementsOf(two);
        assertThat(cluster.status().settled()).isTrue();

        pass(SlowDiskTracker.RECOVERY.plus(A_WHILE), Set.of());
        assertThat(cluster.perWorkingNode(ClusterStatus.Node::replicas).getMin())
                .isGreaterThanOrEqualTo(11);
    }

    private void pass(Duration time, Set<NodeId> slow) {
        for (long round = 0; round < time.dividedBy(FailureDetector.INTERVAL); round++) {
            cluster.placementExclusions = new PlacementExclusions(
                    Set.of(), Set.of(), tracker.record(cluster.map(), slow, receivers, FailureDetector.INTERVAL));
            cluster.settle();
        }
    }

    private List<GroupPlacement> shards() {
        return cluster.map().groups().stream()
                .filter(group -> group.id() instanceof ShardId)
                .toList();
    }
}
