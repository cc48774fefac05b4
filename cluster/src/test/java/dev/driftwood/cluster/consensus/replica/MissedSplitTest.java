package dev.driftwood.cluster.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.FirstMap;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.Group;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.Members;
import dev.driftwood.cluster.map.Shard;
import dev.driftwood.cluster.map.ShardId;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissedSplitTest {
    @Test
    void aShardThatHasNeverSplitFindsItsChildAndNoNeighbourInAClusterOfAnySize() {
        for (int size = 1; size <= 100; size++) {
            ClusterMap first = FirstMap.of(1, List.of(Members.storage(0, 1)), size);
            for (Shard shard : first.shards()) {
                var context = new Context(shard.id(), 1, Roster.UNKNOWN, HashRange.ALL);
                HashRange range = first.rangeOf(shard.id()).orElseThrow();
                var child = new ShardId(shard.id().value() + size);
                ClusterMap later = first.with(
                        new Shard(child, range.upperHalf().first()), Group.founded(child, first.holders(shard.id())));

                assertThat(MissedSplit.unknownTo(context, first))
                        .as("%s of %d", shard, size)
                        .isEmpty();
                assertThat(MissedSplit.unknownTo(context, later)).hasValue(new MissedSplit(range, child));
            }
        }
    }
}
