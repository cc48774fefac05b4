package dev.driftwood.cluster.balance;

import dev.driftwood.net.identity.NodeId;
import java.util.Set;

/**
 * Nodes that keep their replicas, but are poor places for more.
 *
 * @param shortOfRoom are given nothing
 * @param stalled have lately made no progress with what they were given. They get only repairs that nobody else can take
 * @param slowDisks get only what keeps a group whole and its racks apart, and lose the rest while they are slow
 */
public record PlacementExclusions(Set<NodeId> shortOfRoom, Set<NodeId> stalled, SlowDisks slowDisks) {
    public static final PlacementExclusions NONE = new PlacementExclusions(Set.of(), Set.of());

    public PlacementExclusions(Set<NodeId> shortOfRoom, Set<NodeId> stalled) {
        this(shortOfRoom, stalled, SlowDisks.NONE);
    }
}
