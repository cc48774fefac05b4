package dev.driftwood.replication.map;

import dev.driftwood.net.identity.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a consensus group's replicas are, and where they should be. The group's own log is the truth about the first:
 * the map only repeats its leader's last report. Lists of nodes are sorted.
 *
 * @param isChild whether it was split off another, and so began with a state
 * @param voters as last reported
 * @param votersIndex the place in the group's log of the membership that was reported. While it is 0, the voters are
 *     the group's founders
 * @param joining nodes that have been wanted since the group was last settled, and were not voters when last reported.
 *     They may have replicas, and may even be voters by now
 * @param wanted the voters that the group's leader should work towards
 * @param preferredLeader one of the wanted
 */
public record GroupPlacement(
        GroupId id,
        boolean isChild,
        List<NodeId> voters,
        long votersIndex,
        List<NodeId> joining,
        List<NodeId> wanted,
        NodeId preferredLeader) {
    public GroupPlacement {
        voters = sorted(voters);
        joining = sorted(joining);
        wanted = sorted(wanted);
    }

    /** A new group, to be led by the first of its founders. */
    public static GroupPlacement founded(GroupId id, List<NodeId> founders) {
        return new GroupPlacement(id, false, founders, 0, List.of(), founders, founders.getFirst());
    }

    /**
     * Whether it is known to have committed entries, so that an empty replica must not lead it. The other voters see to that,
     * unless they are empty too, as when every disk is older than the map.
     */
    public boolean hasHistory() {
        return isChild || votersIndex > 0;
    }

    public boolean isMoving() {
        return !voters.equals(wanted);
    }

    public boolean isSettled() {
        return !isMoving() && joining.isEmpty();
    }

    /** Every node that may have a replica: the voters first, then those joining. */
    public List<NodeId> hosts() {
        return joining.isEmpty()
                ? voters
                : Stream.concat(voters.stream(), joining.stream()).toList();
    }

    public GroupPlacement withWanted(List<NodeId> nodes, NodeId leader) {
        var newcomers = Stream.concat(joining.stream(), nodes.stream()).filter(node -> !voters.contains(node));
        return new GroupPlacement(id, isChild, voters, votersIndex, newcomers.toList(), nodes, leader);
    }

    /** Takes in a leader's report. Nodes that are no longer wanted are let go only once the wanted are the voters. */
    public GroupPlacement withVoters(List<NodeId> nodes, long index) {
        List<NodeId> pending = sorted(nodes).equals(wanted) ? List.of() : joining;
        return new GroupPlacement(id, isChild, nodes, index, pending, wanted, preferredLeader)
                .withWanted(wanted, preferredLeader);
    }

    private static List<NodeId> sorted(List<NodeId> nodes) {
        return nodes.stream().distinct().sorted().toList();
    }
}
