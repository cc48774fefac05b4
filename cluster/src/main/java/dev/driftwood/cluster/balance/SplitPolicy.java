package dev.driftwood.cluster.balance;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.ShardId;
import java.util.function.Predicate;

/**
 * When a shard should split. Each leader works this out for its own shards, and nobody has to agree.
 *
 * <ul>
 *   <li><b>The cluster has outgrown it,</b> once shards of its width would give the storage nodes fewer than ten replicas each. So
 *       all shards double at the same size of cluster, and leave each node with 10 to 20.
 *   <li><b>It is over its {@link Limits},</b> which only its leader can see.
 * </ul>
 */
public final class SplitPolicy {
    /** With fewer, one replica more or less is too large a part of a node, and the repair of its loss too narrow. */
    static final int LEAST_REPLICAS_PER_NODE = 10;

    /** A split waits for the {@link RebalancePlanner} to relieve a node of the mean size that has this many, so a few nodes never hold them all. */
    static final int CROWDED_REPLICAS = 24;

    /** Each replica costs threads, memory and room in every witness round, so beyond this they grow over their limits instead. */
    static final int MOST_REPLICAS = 256;

    /** A replica takes about 3 MiB that no budget can take back, and those may be an eighth of a node's memory. */
    private static final int REPLICAS_FOR_EACH_GIB = 40;

    /** Hashes spread keys evenly. So a shard that is this much narrower than the mean owes its size or load to a few keys, which no split divides. */
    static final int MEAN_OVER_NARROWEST = 8;

    /** What one shard should stay within: the bytes of its rows and its files, and its commands. */
    public record Limits(long bytes, int commandsASecond) {}

    private SplitPolicy() {}

    /** Whether the cluster has outgrown the shard, and its holders can take its halves now. */
    public static boolean shouldSplit(ClusterMap map, ShardId shard, Predicate<NodeId> isSilent) {
        long parts = partsOf(map, shard);
        return parts * RebalancePlanner.REPLICAS < (long) map.replicaTakers() * LEAST_REPLICAS_PER_NODE
                && holdersAre(map, shard, isSilent, member -> !isCrowded(map, member, 2 * parts));
    }

    /** Whether a split would help a shard that is over its limits, and its holders can take its halves now. */
    public static boolean mayRelieve(ClusterMap map, ShardId shard, Predicate<NodeId> isSilent) {
        return partsOf(map, shard) < (long) MEAN_OVER_NARROWEST * map.shards().size()
                && holdersAre(
                        map,
                        shard,
                        isSilent,
                        member -> map.groupsOn(member.id()).size() < mostReplicasOf(member));
    }

    static int mostReplicasOf(Member member) {
        return member.memoryBytes() == 0
                ? MOST_REPLICAS
                : Math.clamp((member.memoryBytes() * REPLICAS_FOR_EACH_GIB) >> 30, CROWDED_REPLICAS, MOST_REPLICAS);
    }

    /** It is 1 for the map's group. */
    private static long partsOf(ClusterMap map, GroupId group) {
        return group instanceof ShardId shard
                ? map.rangeOf(shard).map(HashRange::parts).orElse(1L)
                : 1;
    }

    private static boolean holdersAre(
            ClusterMap map, ShardId shard, Predicate<NodeId> isSilent, Predicate<Member> withRoom) {
        return map.group(shard).filter(GroupPlacement::isSettled).isPresent()
                && map.holders(shard).stream()
                        .allMatch(node -> !isSilent.test(node)
                                && map.member(node)
                                        .filter(Member::takesReplicas)
                                        .filter(withRoom)
                                        .isPresent());
    }

    /** Narrower shards do not count, since they may hold too little for the planner to move any away. */
    private static boolean isCrowded(ClusterMap map, Member member, long mostParts) {
        long replicas = map.groupsOn(member.id()).stream()
                .filter(group -> partsOf(map, group.id()) <= mostParts)
                .count();
        return replicas >= CROWDED_REPLICAS * Math.max(1, sizeOverMean(map, member));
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
