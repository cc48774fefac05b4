package dev.driftwood.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.Members;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissedSplitTest {
    @Test
    void aShardThatHasNeverSplitFindsItsChildAndNoNeighbourInAClusterOfAnySize() {
        for (int size = 1; size <= 100; size++) {
            ClusterMap first = InitialLayout.of(1, List.of(Members.storage(0, 1)), size);
            for (Shard shard : first.shards()) {
                var context = new ApplyContext(shard.id(), 1, CommittedMembers.UNKNOWN, HashRange.ALL);
                HashRange range = first.rangeOf(shard.id()).orElseThrow();
                var child = new ShardId(shard.id().value() + size);
                ClusterMap later = first.with(
                        new Shard(child, range.upperHalf().first()),
                        GroupPlacement.founded(child, first.holders(shard.id())));

                assertThat(MissedSplit.unknownTo(context, first))
                        .as("%s of %d", shard, size)
                        .isEmpty();
                assertThat(MissedSplit.unknownTo(context, later)).hasValue(new MissedSplit(range, child));
            }
        }
    }
}
