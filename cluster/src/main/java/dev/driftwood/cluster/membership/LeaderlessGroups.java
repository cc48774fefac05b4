package dev.driftwood.cluster.membership;

import dev.driftwood.cluster.membership.wire.SyncReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The groups in which each node has long had no leader. A majority that votes may still elect nobody, as when its logs have lost a
 * saved entry, or its replicas are damaged or cut off from one another.
 */
record LeaderlessGroups(Map<NodeId, Set<Integer>> byNode) {
    static final LeaderlessGroups NONE = new LeaderlessGroups(Map.of());

    static LeaderlessGroups of(Map<Member, SyncReply> replies) {
        return new LeaderlessGroups(replies.entrySet().stream()
                .collect(Collectors.toMap(
                        reply -> reply.getKey().id(),
                        reply -> Set.copyOf(reply.getValue().getLeaderlessGroupsList()))));
    }

    /** Leaves out the holders that have no leader of the group, and so take no part in its commits. */
    Predicate<NodeId> following(GroupPlacement group) {
        return node -> !byNode.getOrDefault(node, Set.of()).contains(group.id().value());
    }
}
