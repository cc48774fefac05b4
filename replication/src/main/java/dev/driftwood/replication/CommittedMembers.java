package dev.driftwood.replication;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.GroupPlacement;
import java.util.Set;

/**
 * A group's committed members. A node becomes a voter only after an earlier roster has named it as a listener, and one
 * change adds at most one voter and removes at most one. While a change is under way, the roster before it stands.
 *
 * @param index the log entry that brought in these members, or 0 for the founders. An election does not change it
 * @param listeners newcomers, who receive the log but do not count towards a majority
 */
public record CommittedMembers(long index, Set<NodeId> voters, Set<NodeId> listeners) {
    /** What a replica knows before it has applied anything. No machine ever applies a command under it. */
    public static final CommittedMembers UNKNOWN = new CommittedMembers(-1, Set.of(), Set.of());

    public CommittedMembers {
        voters = Set.copyOf(voters);
        listeners = Set.copyOf(listeners);
    }

    public boolean names(NodeId node) {
        return voters.contains(node) || listeners.contains(node);
    }

    /** Whether the map should hear of this roster from the group's leader. */
    public boolean isNewsTo(GroupPlacement group) {
        if (index < group.votersIndex() || (index == group.votersIndex() && group.isSettled())) {
            return false;
        }
        boolean moveWasCalledOff = !group.isMoving() && listeners.isEmpty();
        return moveWasCalledOff || !voters.equals(Set.copyOf(group.voters()));
    }

    /** How many voters make a majority. */
    public int majority() {
        return voters.size() / 2 + 1;
    }
}
