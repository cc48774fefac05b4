package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.StatusRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A split that the map has heard of, and that is on no disk, because all were restored from before it. Its parent's leader
 * makes it again, which gives the same child the keys that the backup has.
 *
 * <p>Why that is safe. A majority of the child's founders had its seed before the map heard of it. Here all of its voters say that
 * they have nothing, so there is no state that a second birth could rival. They are the parent's voters, and so its founders
 * again. And a leader that is merely behind changes nothing, since the step names the range that it expects to find.
 */
record UndoneSplit(ReplicaHost host, LocalReplica parent, MissedSplit split) {
    private static final Logger log = LoggerFactory.getLogger(UndoneSplit.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Cheap unless a child's replica on this node is empty. A shard that was revived leaves its splits to the revival. */
    static List<UndoneSplit> suspectedOn(ReplicaHost host, LocalReplicas replicas, ClusterMap map) {
        List<GroupPlacement> unborn = replicas.all().stream()
                .filter(replica -> replica.applied().getIndex() < 0)
                .flatMap(replica -> map.group(replica.group()).stream())
                .filter(GroupPlacement::isChild)
                .toList();
        return replicas.all().stream()
                .filter(parent -> !unborn.isEmpty()
                        && parent.isLeader()
                        && RecoveryEpoch.of(parent.context().index()).number() == 0)
                .flatMap(parent -> MissedSplit.unknownTo(parent.context(), map).stream()
                        .map(split -> new UndoneSplit(host, parent, split)))
                .filter(undone -> unborn.stream().anyMatch(undone::wouldFound))
                .toList();
    }

    private boolean wouldFound(GroupPlacement child) {
        return child.id().equals(split.child())
                && Set.copyOf(child.voters()).equals(parent.context().roster().voters());
    }

    void redo() throws NotApplied {
        Deadline deadline = Deadline.after(TIMEOUT);
        var request = StatusRequest.newBuilder().setGroup(split.child().value()).build();
        try {
            for (NodeId voter : parent.context().roster().voters()) {
                if (host.transport()
                                .call(voter, LocalReplica.STATUS, request, deadline)
                                .getLastIndex()
                        >= 0) {
                    return;
                }
            }
            parent.propose(SplitState.begin(split.range()), deadline);
            log.warn(
                    "Splitting {} off {} again, since the disks are older than the map", split.child(), parent.group());
        } catch (CallFailed | GroupFailure e) {
            throw new NotApplied("the next turn tries again: " + e.getMessage());
        }
    }
}
