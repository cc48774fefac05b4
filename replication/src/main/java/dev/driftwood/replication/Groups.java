package dev.driftwood.replication;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Every group in the cluster, from any node, whether or not it holds a replica. Calls block until their deadline. */
public interface Groups extends GroupCalls {
    /** Adds a machine to every group. All are registered before the node starts, and every node has the same. */
    void register(ReplicatedMachine machine);

    /** Has every command pass the gate at the groups that this node leads. It too is set before the node starts. */
    default void guardWith(CommandGate gate) {}

    /**
     * Brings back the groups that cannot go on, each from the newest copy that is left. Saved writes that this copy lacks
     * are lost. It is safe to ask again.
     *
     * @throws IllegalArgumentException if one of the named nodes is not missing
     * @throws NotApplied if nothing was changed, because a node must first answer, or be named or trusted, or a copy must be chosen
     * @throws OutcomeUnknown if some groups may still be down until it is asked again
     */
    RevivalPlan revive(Revival.Request request, Deadline deadline) throws NotApplied, OutcomeUnknown;

    /** Who led the group when this node last heard. */
    Optional<NodeId> leader(GroupId group);

    /** Asks the group's replicas, until one of them says that it leads. */
    Optional<NodeId> askForLeader(GroupId group, Deadline deadline);

    /** The same, but if only others reach the leader, it returns a follower that does. Commands go that way too. */
    default Optional<NodeId> askForWayToLeader(GroupId group, Deadline deadline) {
        return askForLeader(group, deadline);
    }

    /**
     * Has a shard begin to split in two. It then finishes by itself, whatever fails, as soon as it has a majority.
     *
     * @throws NotApplied also if it is moving, or this node's map has yet to hear of its last split
     */
    void split(ShardId shard, Deadline deadline) throws NotApplied, OutcomeUnknown;

    /** The replicas that are running on this node. One that is missing now may be back in a moment. */
    List<Replica> replicas();

    Optional<Replica> replica(GroupId group);

    /** Tells {@code listener} whenever a replica's state has moved on. It runs on the applying thread: be brief. */
    void onApplied(Consumer<Replica> listener);

    /**
     * Keeps newcomers on this node from becoming voters until {@code condition} holds. It is polled, must not block, and
     * is asked only once the replica has applied the roster that names it as a listener.
     */
    void promoteWhen(Predicate<Replica> condition);

    /** Has this node's {@link ReplicaHealthReport} say this of its files. It must not block. */
    default void reportFiles(Supplier<FileHoldings> holdings) {}

    /**
     * Says that this node is taking in what its replicas lack, so that moves to it are not called off.
     *
     * @param bytesToCheck how much it is about to read without another word
     */
    default void noteHeadway(long bytesToCheck) {}

    default ReplicaHealthReport holding() {
        return ReplicaHealthReport.WELL;
    }

    /** Whether this node's replicas are held back by witnesses that do not answer. */
    default boolean isWaitingForWitnesses() {
        return false;
    }

    /** The members that a revival has given up for good, as far as this node knows. */
    Set<NodeId> banned();
}
