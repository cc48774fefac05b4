package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Remains;
import dev.driftwood.replication.wire.RemainsRequest;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import dev.driftwood.replication.witness.LogPosition;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Asks the nodes that are left what they have of a group, and finds its heir, from which a {@link Revival} carries on.
 *
 * <p>Why a group has only one heir. It is the host with the longest log, and is chosen only once all that are left have
 * answered. They all find the same one, since the one that is revived is then in the latest era.
 */
record Survivors(ReplicaHost host, GoneNodes gone) {
    private static final Rpc<RemainsRequest, Remains> RPC =
            Rpc.of("group.remains", TrafficClass.CONTROL, RemainsRequest.parser(), Remains.parser());

    /** A node that has just rebooted may first have to outwait a lease. */
    private static final Duration CLEARING_TIMEOUT = WitnessProtocol.LEASE.multipliedBy(2);

    /** @param lineage that of its state, which may be behind its log */
    record Copy(GroupId group, NodeId holder, LogPosition end, SplitState lineage) {
        static Copy of(LocalReplica replica, NodeId self) {
            return new Copy(replica.group(), self, replica.raft().end(), replica.lineage());
        }

        boolean isEmpty() {
            return end.index() < 0;
        }

        /** The other shards whose keys the copy still has. */
        Stream<ShardId> descendantsIn(ClusterMap map) {
            var context = new ApplyContext(group, end.index(), CommittedMembers.UNKNOWN, lineage.range());
            return Stream.concat(
                            MissedSplit.unknownTo(context, map).map(MissedSplit::range).stream(),
                            lineage.pending().map(CompletedSplit::range).stream())
                    .filter(_ -> !isEmpty())
                    .flatMap(range ->
                            map.shards().stream().filter(shard -> range.contains(new KeyHash(shard.firstHash()))))
                    .map(Shard::id)
                    .filter(shard -> !shard.equals(group));
        }
    }

    static void serve(ReplicaHost host, LocalReplicas replicas) {
        host.transport().serve(RPC, (request, caller) -> describe(host, replicas, request, caller.deadline()));
    }

    /** Of those with the same log, a voter is sure to have the files. */
    static Comparator<Copy> byMeritFor(GroupPlacement group) {
        return Comparator.comparing(Copy::end, LogPosition.BY_AGE)
                .thenComparing(copy -> group.voters().contains(copy.holder()))
                .thenComparing(copy -> group.wanted().contains(copy.holder()))
                .thenComparing(Copy::holder);
    }

    /** Empty unless the group may have stopped. */
    Optional<NodeId> heirOf(GroupPlacement group) throws NotApplied {
        List<NodeId> left = gone.leftOf(group.hosts());
        List<Copy> copies = List.of();
        if (gone.leaveAMinorityOf(group.voters())) {
            if (left.size() == 1) {
                return Optional.of(left.getFirst());
            }
            copies = copiesOf(group.id(), left);
        } else if (gone.mayHaveStopped(group)
                && !group.isSettled()
                && left.stream().noneMatch(host.transport()::isUnresponsive)) {
            copies = ask(group.id(), left, GoneNodes.ROLL_CALL_TIMEOUT).orElse(List.of());
        }
        return copies.stream().max(byMeritFor(group)).map(Copy::holder);
    }

    /**
     * The groups whose hosts all say that their logs end before the map's voters, so that an earlier voter may have more. They are
     * asked at once, since each may keep a caller waiting.
     */
    List<GroupPlacement> behindAmong(List<GroupPlacement> groups) throws NotApplied {
        Map<GroupPlacement, Optional<List<Copy>>> copies = ParallelQuery.<GroupPlacement, Optional<List<Copy>>>of(
                        groups, group -> ask(group.id(), gone.leftOf(group.hosts()), CLEARING_TIMEOUT))
                .await(_ -> false, Deadline.after(CLEARING_TIMEOUT));
        var behind = new ArrayList<GroupPlacement>();
        for (GroupPlacement group : groups) {
            if (copies
                    .getOrDefault(group, Optional.empty())
                    .orElseThrow(() -> unanswered(group.id(), gone.leftOf(group.hosts())))
                    .stream()
                    .allMatch(copy -> copy.end().index() < group.votersIndex())) {
                behind.add(group);
            }
        }
        return behind;
    }

    /** One for each of the nodes, which must all answer. */
    List<Copy> copiesOf(GroupId group, List<NodeId> nodes) throws NotApplied {
        return ask(group, nodes, CLEARING_TIMEOUT).orElseThrow(() -> unanswered(group, nodes));
    }

    private static NotApplied unanswered(GroupId group, List<NodeId> nodes) {
        return new NotApplied("any of " + nodes + " may have the newest copy of " + group
                + ". Ask again when they all answer and none waits for `trust`, or name those that are gone too");
    }

    /** Only a node that says so of itself counts as a leader. A voter's successor may have revived the group before the map heard. */
    List<GroupId> leaderlessAmong(List<GroupId> groups) {
        record Seat(GroupId group, NodeId node) {}
        ClusterMap map = host.maps().current();
        List<Seat> seats = groups.stream()
                .flatMap(group -> map.group(group).stream())
                .flatMap(group -> group.hosts().stream()
                        .flatMap(node ->
                                Stream.concat(Stream.of(node), map.memberNamed(node.name()).map(Member::id).stream()))
                        .filter(node -> !gone.ids().contains(node))
                        .map(node -> new Seat(group.id(), node)))
                .distinct()
                .toList();
        Deadline deadline = Deadline.after(GoneNodes.ROLL_CALL_TIMEOUT);
        var leaderless = new ArrayList<>(groups);
        ParallelQuery.<Seat, Status>of(seats, seat -> {
                    var request = StatusRequest.newBuilder()
                            .setGroup(seat.group().value())
                            .build();
                    return host.transport().call(seat.node(), LocalReplica.WHO_LEADS, request, deadline);
                })
                .await(_ -> false, deadline)
                .forEach((seat, status) -> {
                    if (status.getLeader().equals(seat.node().toString())) {
                        leaderless.remove(seat.group());
                    }
                });
        return leaderless;
    }

    private Optional<List<Copy>> ask(GroupId group, List<NodeId> nodes, Duration timeout) {
        var request = RemainsRequest.newBuilder()
                .setGroup(group.value())
                .addAllGone(gone.print())
                .build();
        Deadline deadline = Deadline.after(timeout);
        Map<NodeId, Copy> copies = ParallelQuery.<NodeId, Copy>of(nodes, node -> {
                    Remains remains = host.transport().call(node, RPC, request, deadline);
                    var end = new LogPosition(remains.getLastTerm(), remains.getLastIndex());
                    return new Copy(group, node, end, new SplitState(remains.getFamily()));
                })
                .await(_ -> false, deadline);
        return Optional.of(List.copyOf(copies.values())).filter(all -> all.size() == nodes.size());
    }

    private static Remains describe(ReplicaHost host, LocalReplicas replicas, RemainsRequest request, Deadline deadline)
            throws CallFailed {
        GroupId group = GroupId.of(request.getGroup());
        if (!host.witnesses().isCleared(group)) {
            GoneNodes.parse(host, request.getGoneList()).giveUpOnceItIsSafe(deadline);
        }
        deadline.await(() -> host.witnesses().isCleared(group));
        return replicas.remainsOf(group)
                .orElseThrow(() -> new CallFailed.Refused("it is not known yet what this node has of " + group));
    }
}
