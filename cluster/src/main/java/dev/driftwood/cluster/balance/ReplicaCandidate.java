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

    /** That counts for less than a rack. */
    final boolean hasSlowDisk;

    final boolean hasOldFiles;
    private final double weight;

    /** The shards that want it. */
    final Set<GroupId> shards = new LinkedHashSet<>();

    /** The sum of their {@linkplain DraftMap#widthOf widths}. */
    double data;

    /** None of them is narrower. */
    double leastWidth = 1;

    /** Shards that prefer it as their leader. */
    int leads;

    /** Replicas that it has yet to receive. */
    int incoming;

    /** Those of them that replace a lost copy, and so get its disk and its link to themselves. */
    int restoring;

    /** Moves that it takes part in, as the receiver or as a possible source. */
    int moves;

    ReplicaCandidate(Member member, double weight, boolean silent, PlacementExclusions placementExclusions) {
        this.id = member.id();
        this.rack = member.rack();
        this.silent = silent;
        this.weight = weight;
        this.hasOldFiles = member.hasOldFiles();
        this.shortOfRoom = placementExclusions.shortOfRoom().contains(id);
        this.stalled = placementExclusions.stalled().contains(id);
        this.hasSlowDisk = placementExclusions.slowDisks().isPoorReceiver(id);
    }

    boolean mayReceive() {
        return !silent && !shortOfRoom;
    }

    boolean receivesWell() {
        return mayReceive() && !stalled;
    }

    /** Its data for its size. The half makes the larger of two empty nodes the emptier. */
    double fullness() {
        return (data + 0.5) / weight;
    }

    /**
     * Whether giving the other a replica of this width would clearly even the two out. Any fraction above a half makes each such move lower the sum
     * of all nodes' data squared over their weights, so moves come to an end. This one also ignores small differences in size.
     */
    boolean isClearlyFullerThan(ReplicaCandidate other, double width) {
        return (data - 0.75 * width) / weight > (other.data + 0.75 * width) / other.weight;
    }

    /**
     * Breaks ties differently for each group. So a node's shards have their other replicas all over the cluster, and the
     * repair of its loss is many-to-many.
     */
    long lot(GroupId group) {
        return id.lotFor(group.value());
    }
}
