package dev.driftwood.cluster.membership;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the nodes that make no progress with the replicas that are being moved to them. It has no clock, and one thread owns it. */
final class StalledMoveDetector {

    static final Duration PATIENCE = Duration.ofMinutes(1);

    /** After this the node is tried again. */
    static final Duration REMEMBERED = Duration.ofMinutes(2);

    /** A leader that was paused has seen nothing meanwhile. */
    private static final Duration LONGEST_ROUND = Duration.ofSeconds(4);

    private record Standstill(Set<GroupId> awaited, Duration since) {}

    private final Map<NodeId, Standstill> standstills = new HashMap<>();
    private final Map<NodeId, Duration> stalledAt = new HashMap<>();
    private Duration now = Duration.ZERO;

    /**
     * Takes in one round of calls, which must have covered the {@link #receivers}.
     *
     * @param length the time since the previous round ended
     */
    void record(ClusterMap map, Set<NodeId> silent, Set<NodeId> receiving, Duration length) {
        now = now.plus(length.compareTo(LONGEST_ROUND) < 0 ? length : LONGEST_ROUND);
        stalledAt.values().removeIf(since -> now.minus(since).compareTo(REMEMBERED) >= 0);
        Map<NodeId, Set<GroupId>> awaited = awaited(map, silent);
        standstills.keySet().retainAll(awaited.keySet());
        awaited.forEach((node, groups) -> {
            Standstill last = standstills.get(node);
            if (last == null || receiving.contains(node) || !groups.containsAll(last.awaited())) {
                standstills.put(node, new Standstill(groups, now));
            } else if (now.minus(last.since()).compareTo(PATIENCE) >= 0) {
                stalledAt.put(node, now);
            }
        });
    }

    Set<NodeId> receivers() {
        return Set.copyOf(standstills.keySet());
    }

    Set<NodeId> stalled() {
        return Set.copyOf(stalledAt.keySet());
    }

    /** A group that has no majority is not held against its newcomer. */
    private static Map<NodeId, Set<GroupId>> awaited(ClusterMap map, Set<NodeId> silent) {
        var awaited = new HashMap<NodeId, Set<GroupId>>();
        for (GroupPlacement group : map.groups()) {
            if (group.isMoving()
                    && 2 * group.voters().stream().filter(silent::contains).count()
                            < group.voters().size()) {
                group.wanted().stream()
                        .filter(node -> !group.voters().contains(node))
                        .forEach(node -> awaited.computeIfAbsent(node, _ -> new HashSet<>())
                                .add(group.id()));
            }
        }
        return awaited;
    }
}
