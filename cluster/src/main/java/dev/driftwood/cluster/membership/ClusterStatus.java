package dev.driftwood.cluster.membership;

import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.cluster.balance.RebalancePlanner;
import dev.driftwood.cluster.balance.SplitPolicy;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.wire.SilentWitnesses;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The cluster as one node sees it, for operators.
 *
 * @param settled every group is known to be whole and led, and nothing is moving or splitting, or about to: it is safe to stop a node
 * @param moving groups whose replicas are being moved
 * @param degraded groups with a voter that is suspect, lost, waiting or behind
 * @param mapGroup the names of the nodes that hold the map
 */
public record ClusterStatus(
        long epoch,
        boolean settled,
        int shards,
        int moving,
        int degraded,
        Availability availability,
        List<String> mapGroup,
        List<Node> nodes) {

    /**
     * @param state one of {@code up}, {@code waiting}, {@code starved}, {@code behind}, {@code suspect}, {@code lost}, {@code draining} and {@code drained}
     * @param replicas the shards in which it votes
     * @param leaders the shards that prefer it as their leader, or 0 while it does not vote
     * @param waitingFor the witnesses without which it does not vote, if it is waiting
     * @param advice why it waits for them, and what ends that. Empty unless it is waiting
     * @param drainObstacles what keeps its replicas and files from moving away, if they should
     * @param lostFiles files of its shards that no storage node has whole. It counts up to 1,024 for each shard
     */
    public record Node(
            String name,
            String id,
            String role,
            String rack,
            String address,
            String state,
            int replicas,
            int leaders,
            List<String> waitingFor,
            String advice,
            List<String> drainObstacles,
            int lostFiles) {}

    static ClusterStatus of(
            ClusterMap map,
            Set<NodeId> suspects,
            Predicate<NodeId> isStarved,
            Map<NodeId, SilentWitnesses> waiting,
            Set<NodeId> behind,
            PlacementExclusions placementExclusions,
            MissingFileCounts files,
            LeaderlessGroups leaderless,
            boolean isRollCallConclusive) {
        Predicate<NodeId> votes = node -> (!suspects.contains(node) || isStarved.test(node))
                && !waiting.containsKey(node)
                && !map.member(node).map(Member::lost).orElse(true);
        Predicate<NodeId> absent = node -> !votes.test(node) || suspects.contains(node) || behind.contains(node);
        int moving = count(map.groups(), group -> !group.isSettled());
        int degraded = count(map.groups(), group -> group.voters().stream().anyMatch(absent));
        boolean settled = map.isFounded()
                && isRollCallConclusive
                && moving == 0
                && degraded == 0
                && waiting.isEmpty()
                && files.stillNeeded().isEmpty()
                && map.members().stream()
                        .allMatch(member -> member.takesReplicas()
                                || map.groupsOn(member.id()).isEmpty())
                && RebalancePlanner.plan(map, Set.of(), placementExclusions).isEmpty()
                && map.shards().stream().noneMatch(shard -> SplitPolicy.shouldSplit(map, shard.id(), _ -> false));
        return new ClusterStatus(
                map.epoch(),
                settled,
                map.isFounded() ? map.shards().size() : 0,
                moving,
                degraded,
                Availability.of(map, votes, absent.negate(), leaderless),
                map.holders(GroupId.MAP).stream().map(NodeId::name).toList(),
                map.members().stream()
                        .map(member -> describe(
                                map,
                                member,
                                votes.test(member.id()),
                                healthOf(member.id(), suspects, isStarved, behind),
                                waiting.getOrDefault(member.id(), SilentWitnesses.getDefaultInstance()),
                                new DrainObstacles(map, suspects, placementExclusions).of(member),
                                files))
                        .toList());
    }

    private static Node describe(
            ClusterMap map,
            Member member,
            boolean votes,
            String health,
            SilentWitnesses wait,
            List<String> drainObstacles,
            MissingFileCounts files) {
        NodeId id = member.id();
        List<GroupPlacement> shards = map.groupsOn(id).stream()
                .filter(group -> group.id() instanceof ShardId)
                .toList();
        return new Node(
                member.name(),
                id.toString(),
                member.role().name().toLowerCase(Locale.ROOT),
                member.rack(),
                member.address().toString(),
                wait.getNamesCount() == 0 ? stateOf(map, member, health, files) : "waiting",
                count(shards, group -> group.voters().contains(id)),
                votes ? count(shards, group -> group.preferredLeader().equals(id)) : 0,
                List.copyOf(wait.getNamesList()),
                wait.getAdvice(),
                Optional.ofNullable(files.stillNeeded().get(id)).map(List::of).orElse(drainObstacles),
                files.lost().getOrDefault(id, 0));
    }

    private static String stateOf(ClusterMap map, Member member, String health, MissingFileCounts files) {
        if (member.lost()) {
            return "lost";
        }
        if (member.draining()) {
            return map.groupsOn(member.id()).isEmpty() && !files.stillNeeded().containsKey(member.id())
                    ? "drained"
                    : "draining";
        }
        return health;
    }

    private static String healthOf(NodeId node, Set<NodeId> suspects, Predicate<NodeId> isStarved, Set<NodeId> behind) {
        if (isStarved.test(node)) {
            return "starved";
        }
        if (suspects.contains(node)) {
            return "suspect";
        }
        return behind.contains(node) ? "behind" : "up";
    }

    private static int count(List<GroupPlacement> groups, Predicate<GroupPlacement> condition) {
        return (int) groups.stream().filter(condition).count();
    }
}
