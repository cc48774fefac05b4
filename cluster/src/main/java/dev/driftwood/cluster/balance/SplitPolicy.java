package dev.driftwood.cluster.balance;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.ShardId;
import java.util.function.Predicate;

/**
 * When a shard should split: once shards of its width would give the storage nodes fewer than ten replicas each. So all
 * shards double at the same size of cluster, end up equal again, and leave each node with 10 to 20. Each leader works this
 * out from the map for its own shards, and nobody has to agree.
 */
public final class SplitPolicy {
    /** With fewer, one replica more or less is too large a part of a node, and the repair of its loss too narrow. */
    static final int LEAST_REPLICAS_PER_NODE = 10;

    /** A split waits for the {@link RebalancePlanner} to relieve a node of the mean size that has this many, so a few nodes never hold them all. */
    static final int CROWDED_REPLICAS = 24;

    private SplitPolicy() {}

    public static boolean shouldSplit(ClusterMap map, ShardId shard, Predicate<NodeId> isSilent) {
        long nodes = map.replicaTakers();
        return map.rangeOf(shard)
                        .filter(range -> range.parts() * RebalancePlanner.REPLICAS < nodes * LEAST_REPLICAS_PER_NODE)
                        .isPresent()
                && map.group(shard).filter(GroupPlacement::isSettled).isPresent()
                && map.holders(shard).stream().allMatch(node -> hasRoom(map, node) && !isSilent.test(node));
    }

    private static boolean hasRoom(ClusterMap map, NodeId node) {
        return map.member(node)
                .filter(Member::takesReplicas)
                .filter(member -> map.groupsOn(node).size() < CROWDED_REPLICAS * Math.max(1, sizeOverMean(map, member)))
                .isPresent();
    }

    private static double sizeOverMean(ClusterMap map, Member member) {
        CapacityWeights weights = CapacityWeights.of(map);
        return weights.weightOf(member)
                / map.members().stream()
                        .filter(Member::takesReplicas)
                        .mapToDouble(weights::weightOf)
                        .average()
                        .orElseThrow();
    }
}
