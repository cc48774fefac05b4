package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Members;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move to a node that cannot take it does not keep a shard from being repaired. */
class PoorReceiversTest {
    private static final Duration ROUND = Duration.ofSeconds(1);

    private final NodeId lost = Members.storage(0, 5).id();
    private final NodeId poor = Members.storage(4, 5).id();
    private final SimulatedCluster cluster = new SimulatedCluster(Members.founded(5, 1), 0);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepairGoesElsewhereIfItsNewcomerHasNoRoomOrMakesNoProgress(boolean hasRoom) {
        ClusterMap stuck = stuckRepair();

        cluster.placementExclusions = hasRoom
                ? new PlacementExclusions(Set.of(), Set.of(poor))
                : new PlacementExclusions(Set.of(poor), Set.of());
        ClusterMap map = cluster.settle().map();

        assertThat(stuck.groups()).anyMatch(GroupPlacement::isMoving);
        assertThat(map.groupsOn(lost)).isEmpty();
        assertThat(map.groups())
                .allMatch(group -> group.isSettled() && group.voters().size() == 3);
        assertThat(statusOf(map, Set.of()).settled()).isTrue();
    }

    @Test
    void aStalledNodeKeepsARepairThatNobodyElseCanTake() {
        var small = new SimulatedCluster(Members.founded(3, 3), 0);
        Member heir = Members.withNewDisk(Members.storage(0, 3));
        small.placementExclusions = new PlacementExclusions(Set.of(), Set.of(heir.id()));
        small.join(heir);

        assertThat(small.settle().map().groups())
                .allMatch(group -> group.voters().contains(heir.id()));
    }

    @Test
    void aNewcomerIsStalledOnlyAfterAWholeWaitWithoutProgressAndIsThenTriedAgain() {
        ClusterMap map = stuckRepair();
        var stalls = new StalledMoveDetector();

        pass(stalls, map, Set.of(poor), StalledMoveDetector.PATIENCE.multipliedBy(3));
        pass(stalls, map, Set.of(), StalledMoveDetector.PATIENCE.minus(ROUND));
        assertThat(stalls.stalled()).isEmpty();
        pass(stalls, map, Set.of(), ROUND);
        assertThat(stalls.stalled()).containsExactly(poor);
        pass(stalls, Members.founded(5, 1), Set.of(), StalledMoveDetector.REMEMBERED);
        assertThat(stalls.stalled()).isEmpty();
    }

    @Test
    void aClusterIsNotSettledWhileAHolderIsBehind() {
        ClusterStatus status = statusOf(cluster.map(), Set.of(poor));

        assertThat(status.settled()).isFalse();
        assertThat(status.degraded()).isEqualTo(cluster.map().groupsOn(poor).size());
        assertThat(status.nodes()).extracting(ClusterStatus.Node::state).containsOnlyOnce("behind");
    }

    private ClusterMap stuckRepair() {
        cluster.stuck.add(poor);
        cluster.lose(lost);
        return cluster.settle().map();
    }

    private ClusterStatus statusOf(ClusterMap map, Set<NodeId> behind) {
        return ClusterStatus.of(
                map,
                Set.of(),
                _ -> false,
                Map.of(),
                behind,
                cluster.placementExclusions,
                MissingFileCounts.ALL_WHOLE,
                LeaderlessGroups.NONE,
                true);
    }

    private void pass(StalledMoveDetector stalls, ClusterMap map, Set<NodeId> receiving, Duration time) {
        for (long round = 0; round < time.dividedBy(ROUND); round++) {
            stalls.record(map, Set.of(lost), receiving, ROUND);
        }
    }
}
