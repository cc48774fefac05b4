package dev.driftwood.cluster.balance;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.ShardId;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** A map being revised: its groups as now planned, and what that adds up to on each host. */
final class DraftMap {
    private static final int SMALL_MAP_GROUP = 3;
    private static final int LARGE_MAP_GROUP = 5;

    private final ClusterMap base;
    private final Map<NodeId, ReplicaCandidate> hosts = new LinkedHashMap<>();
    private final Map<GroupId, GroupPlacement> groups = new LinkedHashMap<>();
    private final long racks;
    private final long partsOfWidest;

    DraftMap(ClusterMap base, Set<NodeId> silent, PlacementExclusions placementExclusions) {
        this.base = base;
        CapacityWeights weights = CapacityWeights.of(base);
        base.members().stream()
                .filter(Member::takesReplicas)
                .forEach(member -> hosts.put(
                        member.id(),
                        new ReplicaCandidate(
                                member, weights.weightOf(member), silent.contains(member.id()), placementExclusions)));
        this.racks = hosts.values().stream().map(host -> host.rack).distinct().count();
        this.partsOfWidest =
                base.ranges().stream().mapToLong(HashRange::parts).min().orElseThrow();
        base.groups().forEach(this::put);
    }

    Collection<ReplicaCandidate> hosts() {
        return hosts.values();
    }

    /** Empty for a node that is lost, draining, unknown or only computes: one that should hold nothing. */
    Optional<ReplicaCandidate> host(NodeId node) {
        return Optional.ofNullable(hosts.get(node));
    }

    List<ReplicaCandidate> hostsAmong(List<NodeId> nodes) {
        return nodes.stream().map(hosts::get).filter(Objects::nonNull).toList();
    }

    List<GroupPlacement> groups() {
        return List.copyOf(groups.values());
    }

    GroupPlacement group(GroupId id) {
        return Objects.requireNonNull(groups.get(id));
    }

    /** A shard's hashes, and so its data, as a share of the widest shard's. It is a power of two, so sums are exact. */
    double widthOf(GroupId shard) {
        return base.rangeOf((ShardId) shard)
                .map(range -> (double) partsOfWidest / (double) range.parts())
                .orElse(1.0);
    }

    /** How many voters the group should have, if there are hosts enough. */
    int sizeOf(GroupId group) {
        if (group instanceof ShardId) {
            return RebalancePlanner.REPLICAS;
        }
        return racks >= LARGE_MAP_GROUP ? LARGE_MAP_GROUP : SMALL_MAP_GROUP;
    }

    /** The answering host with room that best joins {@code companions}: on a rack of its own if possible, and then the emptiest. */
    Optional<ReplicaCandidate> bestCompanion(GroupId group, List<NodeId> companions) {
        return companion(group, companions, ReplicaCandidate::fullness);
    }

    /** The same for a group that lacks a copy. An empty host would otherwise fetch all that was lost, while the others sat idle. */
    Optional<ReplicaCandidate> leastBusyCompanion(GroupId group, List<NodeId> companions) {
        return companion(group, companions, host -> host.incoming);
    }

    boolean isLost(NodeId node) {
        return base.member(node).filter(Member::lost).isPresent();
    }

    private Optional<ReplicaCandidate> companion(
            GroupId group, List<NodeId> companions, ToDoubleFunction<ReplicaCandidate> cost) {
        List<ReplicaCandidate> others = hostsAmong(companions);
        return hosts.values().stream()
                .filter(host -> host.mayReceive() && !others.contains(host))
                .min(Comparator.<ReplicaCandidate, Boolean>comparing(host -> host.stalled)
                        .thenComparingInt(host -> rackMates(host, others))
                        .thenComparing(host -> host.hasSlowDisk)
                        .thenComparingDouble(cost)
                        .thenComparingDouble(ReplicaCandidate::fullness)
                        .thenComparingInt(host -> host.incoming)
                        .thenComparingLong(host -> host.lot(group)));
    }

    static int rackMates(ReplicaCandidate host, List<ReplicaCandidate> others) {
        int mates = 0;
        for (ReplicaCandidate other : others) {
            if (!other.equals(host) && other.rack.equals(host.rack)) {
                mates++;
            }
        }
        return mates;
    }

    /** Changes the group's wanted voters, and its preferred leader if that one is no longer among them. */
    void want(GroupPlacement group, List<NodeId> wanted) {
        boolean keepsLeader = wanted.contains(group.preferredLeader()) && hosts.containsKey(group.preferredLeader());
        NodeId leader = keepsLeader
                ? group.preferredLeader()
                : hostsAmong(wanted).stream()
                        .min(Comparator.comparingInt(host -> host.leads))
                        .map(host -> host.id)
                        .orElse(wanted.getFirst());
        put(group.withWanted(wanted, leader));
    }

    void put(GroupPlacement group) {
        GroupPlacement replaced = groups.put(group.id(), group);
        if (replaced != null) {
            tally(replaced, -1);
        }
        tally(group, +1);
    }

    List<GroupPlacement> changes() {
        return groups.values().stream()
                .filter(group -> !base.group(group.id()).equals(Optional.of(group)))
                .toList();
    }

    private void tally(GroupPlacement group, int sign) {
        if (!(group.id() instanceof ShardId)) {
            return;
        }
        host(group.preferredLeader()).ifPresent(leader -> leader.leads += sign);
        double width = widthOf(group.id());
        for (ReplicaCandidate host : hostsAmong(group.wanted())) {
            host.data += sign * width;
            host.leastWidth = Math.min(host.leastWidth, width);
            if (sign > 0) {
                host.shards.add(group.id());
            } else {
                host.shards.remove(group.id());
            }
            if (!group.voters().contains(host.id)) {
                host.incoming += sign;
                host.restoring += group.voters().stream().anyMatch(this::isLost) ? sign : 0;
            }
        }
        if (group.isMoving()) {
            hostsAmong(group.hosts()).forEach(host -> host.moves += sign);
        }
    }
}
