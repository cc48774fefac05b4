package dev.driftwood.cluster.balance;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.Member;
import java.util.LinkedHashSet;
import java.util.Set;

/** A node that takes replicas, and what a {@link DraftMap} gives it. The map's own group is too small to count as load. */
final class ReplicaCandidate {
    final NodeId id;
    final String rack;
    final boolean silent;
    final boolean shortOfRoom;
    final boolean stalled;
    final boolean hasOldFiles;

    /** The shards that want it. */
    final Set<GroupId> shards = new LinkedHashSet<>();

    /** Shards that prefer it as their leader. */
    int leads;

    /** Replicas that it has yet to receive. */
    int incoming;

    /** Those of them that replace a lost copy, and so get its disk and its link to themselves. */
    int restoring;

    /** Moves that it takes part in, as the receiver or as a possible source. */
    int moves;

    ReplicaCandidate(Member member, boolean silent, PlacementExclusions placementExclusions) {
        this.id = member.id();
        this.rack = member.rack();
        this.silent = silent;
        this.hasOldFiles = member.hasOldFiles();
        this.shortOfRoom = placementExclusions.shortOfRoom().contains(id);
        this.stalled = placementExclusions.stalled().contains(id);
    }

    boolean mayReceive() {
        return !silent && !shortOfRoom;
    }

    boolean receivesWell() {
        return mayReceive() && !stalled;
    }

    int replicas() {
        return shards.size();
    }

    /**
     * Breaks ties differently for each group. So a node's shards have their other replicas all over the cluster, and the
     * repair of its loss is many-to-many.
     */
    long lot(GroupId group) {
        return id.lotFor(group.value());
    }
}
