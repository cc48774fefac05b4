package dev.driftwood.cluster.balance;

import dev.driftwood.net.identity.NodeId;
import java.util.Set;

/**
 * The nodes whose disks are too slow to have commits wait for them. Their replicas leave before any group needs them: a group that
 * does need one can change its members only at that disk's pace.
 *
 * @param suspected have just been slow, if only for a moment
 * @param lasting are slow now, and have been for some seconds
 * @param lately are those, and all that were among them not long ago. They may look quick only because their replicas have left
 */
public record SlowDisks(Set<NodeId> suspected, Set<NodeId> lasting, Set<NodeId> lately) {
    public static final SlowDisks NONE = new SlowDisks(Set.of(), Set.of(), Set.of());

    boolean isPoorReceiver(NodeId node) {
        return suspected.contains(node) || lately.contains(node);
    }

    boolean hasRecovered(NodeId node) {
        return lately.contains(node) && !lasting.contains(node);
    }
}
