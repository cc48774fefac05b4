package dev.driftwood.cluster.balance;

import dev.driftwood.net.identity.NodeId;
import java.util.Set;

/**
 * Nodes that keep their replicas, but are poor places for more.
 *
 * @param shortOfRoom are given nothing
 * @param stalled have lately made no progress with what they were given. They get only repairs that nobody else can take
 */
public record PlacementExclusions(Set<NodeId> shortOfRoom, Set<NodeId> stalled) {
    public static final PlacementExclusions NONE = new PlacementExclusions(Set.of(), Set.of());
}
