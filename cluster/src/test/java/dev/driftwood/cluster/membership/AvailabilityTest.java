package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Members;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AvailabilityTest {
    private final ClusterMap map = Members.founded(3, 3);
    private final int shards = map.shards().size();
    private final NodeId first = Members.storage(0, 3).id();
    private final NodeId second = Members.storage(1, 3).id();

    @Test
    void oneDeadNodeOfThreeStopsNoShardAndTwoStopAll() {
        Availability whole = statusOf(Set.of(), Set.of()).availability();
        Availability oneDead = statusOf(Set.of(first), Set.of()).availability();
        Availability twoDead = statusOf(Set.of(first, second), Set.of()).availability();

        assertThat(whole.toleratedFailures()).isOne();
        assertThat(oneDead.shards()).isEqualTo(shards);
        assertThat(oneDead.toleratedFailures()).isZero();
        assertThat(oneDead.message()).contains("can be read and written", "one more failure can stop: " + shards);
        assertThat(twoDead.shards()).isZero();
        assertThat(twoDead.message()).contains("cannot be read or written", "The map lacks a majority");
    }

    @Test
    void aNodeThatIsBehindVotesButIsNotCountedOn() {
        assertThat(statusOf(Set.of(first), Set.of(second)).availability().shards())
                .isEqualTo(shards);
        assertThat(statusOf(Set.of(), Set.of(second)).availability().toleratedFailures())
                .isZero();
    }

    @Test
    void aShardWhoseHoldersVoteAndElectNobodyIsNotAvailable() {
        var stuck = Set.of(map.shards().getFirst().id().value());

        Availability cutOff = statusOf(Set.of(), Set.of(), new LeaderlessGroups(Map.of(first, stuck)))
                .availability();
        Availability unled = statusOf(Set.of(), Set.of(), new LeaderlessGroups(Map.of(first, stuck, second, stuck)))
                .availability();

        assertThat(cutOff.shards()).isEqualTo(shards);
        assertThat(cutOff.toleratedFailures()).isZero();
        assertThat(unled.shards()).isEqualTo(shards - 1);
        assertThat(unled.message()).startsWith("1 of " + shards + " shards cannot be read or written");
    }

    @Test
    void aDeadNodeLeadsNothing() {
        assertThat(statusOf(Set.of(first), Set.of()).nodes())
                .allMatch(node -> node.state().equals("suspect") == (node.leaders() == 0));
    }

    private ClusterStatus statusOf(Set<NodeId> suspects, Set<NodeId> behind) {
        return statusOf(suspects, behind, LeaderlessGroups.NONE);
    }

    private ClusterStatus statusOf(Set<NodeId> suspects, Set<NodeId> behind, LeaderlessGroups leaderless) {
        var none = new PlacementExclusions(Set.of(), Set.of());
        return ClusterStatus.of(
                map, suspects, _ -> false, Map.of(), behind, none, MissingFileCounts.ALL_WHOLE, leaderless, true);
    }
}
