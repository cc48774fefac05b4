package dev.driftwood.replication;

import dev.driftwood.net.identity.NodeId;
import java.util.Set;

/**
 * How a node's replicas are faring, as it tells the map's leader.
 *
 * @param isShortOfRoom it takes no files, and so could not become a shard's holder
 * @param isBehind it does not vote, or it lacks some of what its groups have saved, and has not been able to get it at once
 * @param isReceiving it has just taken in some of a state or a file that it lacked
 * @param lacksLeader it knows no leader of some group in which it votes
 * @param followersBehind the voters that do not keep up in the groups that it leads, which they cannot know themselves
 */
public record ReplicaHealthReport(
        boolean isShortOfRoom,
        boolean isBehind,
        boolean isReceiving,
        boolean lacksLeader,
        Set<NodeId> followersBehind,
        FileHoldings files) {
    public static final ReplicaHealthReport WELL =
            new ReplicaHealthReport(false, false, false, false, Set.of(), FileHoldings.NO_FILES);
}
