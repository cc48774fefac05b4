package dev.driftwood.cluster.balance;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Lays out a new cluster so evenly that the {@link RebalancePlanner} finds nothing to move. */
public final class InitialLayout {
    /** Twelve replicas on each node: enough to spread a repair widely, and few enough to idle cheaply. */
    public static final int SHARDS_PER_NODE = 4;

    private InitialLayout() {}

    /** The map at epoch 1. At least one of the founders is a storage node. */
    public static ClusterMap of(long cluster, List<Member> founders, int shardCount) {
        long width = Long.divideUnsigned(-1L, shardCount);
        List<Shard> shards = IntStream.range(0, shardCount)
                .mapToObj(i -> new Shard(new ShardId(i + 1), Long.MIN_VALUE + i * width))
                .toList();
        var draft = new DraftMap(
                new ClusterMap(cluster, 1, founders, shards, List.of()), Set.of(), PlacementExclusions.NONE);
        place(draft, GroupId.MAP);
        shards.forEach(shard -> place(draft, shard.id()));

        // Nothing exists yet, so whatever the planner would still move is simply founded in its new place.
        List<GroupPlacement> changes = draft.changes();
        while (true) {
            changes.forEach(group -> draft.put(new GroupPlacement(
                    group.id(), false, group.wanted(), 0, List.of(), group.wanted(), group.preferredLeader())));
            var map = new ClusterMap(cluster, 1, FormatVersion.current().number(), founders, shards, draft.groups());
            changes = RebalancePlanner.plan(map, Set.of());
            if (changes.isEmpty()) {
                return map;
            }
        }
    }

    private static void place(DraftMap draft, GroupId group) {
        var voters = new ArrayList<NodeId>();
        for (int i = 0; i < draft.sizeOf(group); i++) {
            draft.bestCompanion(group, voters).ifPresent(host -> voters.add(host.id));
        }
        draft.put(GroupPlacement.founded(group, voters));
    }
}
