package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.ParallelQuery;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.ReplicaHost;
import java.time.Duration;
import java.util.List;

/**
 * The children that a node has missed the birth of, and that nobody is left to send it. Its old replica of their ancestor is then
 * all that a {@link Revival} could carry on from, and would drop their keys if it caught up or were deleted. So it stays as it is
 * until another voter of each answers, or they are revived.
 */
record StrandedChildren(ReplicaHost host, LocalReplicas replicas) {
    private static final Duration ROLL_CALL_TIMEOUT = Duration.ofSeconds(1);

    /**
     * Cheap unless a child's replica on this node is empty.
     *
     * @param running a node that need not be asked whether it runs
     */
    boolean dependOn(LocalReplica ancestor, NodeId running) {
        ClusterMap map = host.maps().current();
        return map.groupsOn(host.self()).stream()
                .filter(child -> child.isChild() && child.voters().contains(host.self()) && isEmptyHere(child))
                .filter(child -> !ancestor.isDamaged()
                        && Survivors.Copy.of(ancestor, host.self())
                                .descendantsIn(map)
                                .anyMatch(child.id()::equals))
                .anyMatch(child -> isStranded(child, running));
    }

    private boolean isEmptyHere(GroupPlacement child) {
        return replicas.get(child.id())
                .filter(replica -> replica.applied().getIndex() >= 0)
                .isEmpty();
    }

    /** A node that is only joining has nothing, if the child had stopped before it was chosen. */
    private boolean isStranded(GroupPlacement child, NodeId running) {
        List<NodeId> others = child.voters().stream()
                .filter(node -> !node.equals(host.self()))
                .toList();
        Deadline deadline = Deadline.after(ROLL_CALL_TIMEOUT);
        return !others.isEmpty()
                && !others.contains(running)
                && ParallelQuery.of(others, node -> GoneNodes.answers(host, node, deadline))
                        .await(answers -> !answers.isEmpty(), deadline)
                        .isEmpty();
    }
}
