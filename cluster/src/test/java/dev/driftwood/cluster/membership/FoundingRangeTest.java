package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.Members;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import java.util.List;
import org.junit.jupiter.api.Test;

class FoundingRangeTest {
    @Test
    void aShardThatHasNeverSplitTellsItsChildFromItsNeighbourInAClusterOfAnySize() {
        for (int size = 1; size <= 100; size++) {
            ClusterMap first = InitialLayout.of(1, List.of(Members.storage(0, 1)), size);
            for (Shard shard : first.shards()) {
                HashRange range = first.rangeOf(shard.id()).orElseThrow();
                var child = new ShardId(shard.id().value() + size);
                List<NodeId> voters = first.holders(shard.id());
                ClusterMap later = first.with(
                        new Shard(child, range.upperHalf().first()),
                        new GroupPlacement(child, true, voters, 0, List.of(), voters, voters.getFirst()));

                assertThat(first.foundingRangeOf(shard.id())).hasValue(range);
                assertThat(later.foundingRangeOf(shard.id())).hasValue(range);
                assertThat(later.foundingRangeOf(child)).isEmpty();
            }
        }
    }
}
