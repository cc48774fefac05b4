package dev.driftwood.cluster.membership;

import dev.driftwood.cluster.balance.PlacementExclusions;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Says why a node that should hold nothing still has replicas, in an operator's words. */
record DrainObstacles(ClusterMap map, Set<NodeId> silent, PlacementExclusions exclusions) {
    /** Empty for a node that is meant to have replicas, or whose moves are merely under way or waiting their turn. */
    List<String> of(Member leaver) {
        if (leaver.takesReplicas() || leaver.lost()) {
            return List.of();
        }
        return map.groupsOn(leaver.id()).stream()
                .flatMap(this::of)
                .distinct()
                .sorted()
                .toList();
    }

    private Stream<String> of(GroupPlacement group) {
        List<NodeId> away = group.voters().stream().filter(this::isAway).toList();
        if (group.voters().size() - away.size() <= group.voters().size() / 2) {
            return away.stream()
                    .map(voter -> voter.name() + " does not answer, and a shard has no majority without it");
        }
        if (group.isMoving()) {
            return group.wanted().stream()
                    .filter(node -> !group.voters().contains(node))
                    .flatMap(this::whyNotTo);
        }
        List<NodeId> receivers = map.members().stream()
                .filter(Member::takesReplicas)
                .map(Member::id)
                .filter(node -> !group.voters().contains(node))
                .toList();
        if (receivers.isEmpty()) {
            return Stream.of("no other storage node is left to take its replicas");
        }
        return receivers.stream().anyMatch(node -> whyNotTo(node).findAny().isEmpty())
                ? Stream.empty()
                : receivers.stream().flatMap(this::whyNotTo);
    }

    private Stream<String> whyNotTo(NodeId receiver) {
        if (isAway(receiver)) {
            return Stream.of(receiver.name() + " could take its replicas, but does not answer");
        }
        if (exclusions.shortOfRoom().contains(receiver)) {
            return Stream.of(receiver.name() + " could take its replicas, but is short of room");
        }
        return exclusions.stalled().contains(receiver)
                ? Stream.of(receiver.name() + " could take its replicas, but has stopped making progress")
                : Stream.empty();
    }

    private boolean isAway(NodeId node) {
        return silent.contains(node) || map.member(node).map(Member::lost).orElse(true);
    }
}
