package dev.driftwood.replication.replica;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Revive;
import dev.driftwood.replication.wire.StatusRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** The members that an operator says are gone for good, and what that word means for groups and for witnesses. */
record GoneNodes(ReplicaHost host, Set<NodeId> ids) {
    static final Duration ROLL_CALL_TIMEOUT = Duration.ofSeconds(2);

    private static final Rpc<Revive, Empty> RPC =
            Rpc.of("group.gone", TrafficClass.CONTROL, Revive.parser(), Empty.parser());

    static void serve(ReplicaHost host) {
        host.transport()
                .serve(RPC, (request, _) -> parse(host, request.getGoneList()).giveUpIfWaiting());
    }

    static GoneNodes parse(ReplicaHost host, List<String> nodes) {
        return new GoneNodes(host, nodes.stream().map(NodeId::parse).collect(Collectors.toSet()));
    }

    /** A node that has come back on an empty disk is another member with the same name, and answers only as itself. */
    static GoneNodes named(ReplicaHost host, Set<String> names) {
        List<NodeId> named = host.maps().current().members().stream()
                .map(Member::id)
                .filter(id -> names.contains(id.name()))
                .toList();
        Set<NodeId> running = runningAmong(host, named);
        Set<NodeId> silent =
                named.stream().filter(node -> !running.contains(node)).collect(Collectors.toSet());
        for (String name : names) {
            if (silent.stream().noneMatch(node -> node.name().equals(name))) {
                throw new IllegalArgumentException("No member named " + name + " is missing.");
            }
        }
        return new GoneNodes(host, silent);
    }

    private static Set<NodeId> runningAmong(ReplicaHost host, List<NodeId> nodes) {
        Deadline deadline = Deadline.after(ROLL_CALL_TIMEOUT);
        return ParallelQuery.of(nodes, node -> answers(host, node, deadline))
                .await(_ -> false, deadline)
                .keySet();
    }

    static boolean answers(ReplicaHost host, NodeId node, Deadline deadline) throws CallFailed {
        try {
            host.transport().call(node, LocalReplica.STATUS, StatusRequest.getDefaultInstance(), deadline);
        } catch (CallFailed.Refused _) {
            // It is there to refuse.
        }
        return true;
    }

    List<String> print() {
        return ids.stream().map(NodeId::toString).toList();
    }

    List<NodeId> leftOf(Collection<NodeId> nodes) {
        return nodes.stream().filter(node -> !ids.contains(node)).toList();
    }

    boolean leaveAMajorityOf(Collection<NodeId> voters) {
        return leftOf(voters).size() > voters.size() / 2;
    }

    /** Whether some of the voters are left, but no majority. */
    boolean leaveAMinorityOf(Collection<NodeId> voters) {
        return !ids.containsAll(voters) && !leaveAMajorityOf(voters);
    }

    /** Whether the group has no majority left, or has lost a host and may have other voters than the map says. */
    boolean mayHaveStopped(GroupPlacement group) {
        return !leaveAMajorityOf(group.voters()) || (!group.isSettled() && includeAHostOf(group));
    }

    /** A node that revives nothing may have had those that are gone as its witnesses, and only an operator can excuse them. */
    void announce(Deadline deadline) {
        Revive request = Revive.newBuilder().addAllGone(print()).build();
        var _ = ParallelQuery.<NodeId, Empty>of(
                        storageLeft(), node -> host.transport().call(node, RPC, request, deadline))
                .await(_ -> false, deadline);
    }

    /**
     * One that has enough witnesses goes on counting on all of them, in case the operator is wrong. One whose disk has yet to be
     * checked may be an old copy, and would give a majority to groups that get no new era.
     */
    private Empty giveUpIfWaiting() {
        if (host.witnesses().waitingFor().filter(wait -> !wait.isAfterRestart()).isPresent()) {
            host.witnesses().giveUpOn(ids);
        }
        return Empty.getDefaultInstance();
    }

    /**
     * The word clears a whole disk. So one that may be an old copy takes it only if all the groups in which those that are
     * gone may have known better get a new era. Otherwise it waits for other witnesses, or to be trusted.
     */
    void giveUpOnceItIsSafe(Deadline deadline) throws CallFailed {
        BooleanSupplier isSafe = () -> host.witnesses().isChecked()
                || host.maps().current().groupsOn(host.self()).stream()
                        .noneMatch(group -> includeAHostOf(group) && leaveAMajorityOf(group.voters()));
        deadline.await(isSafe);
        if (!isSafe.getAsBoolean()) {
            throw new CallFailed.Refused("this disk may be an old copy of a group that is not revived");
        }
        host.witnesses().giveUpOn(ids);
    }

    /** All that may have held the group, which must be running. A member whose name another has taken does not come back. */
    List<NodeId> possibleHoldersOf(GroupId group) throws NotApplied {
        ClusterMap map = host.maps().current();
        List<NodeId> left = storageLeft();
        Set<NodeId> running = runningAmong(host, left);
        List<NodeId> silent = left.stream()
                .filter(node -> !running.contains(node))
                .filter(node -> map.memberNamed(node.name()).equals(map.member(node)))
                .toList();
        if (!silent.isEmpty()) {
            throw new NotApplied(silent + " may have a newer copy of " + group
                    + ", whose last holders have missed a move. Start them, or name those that are gone too");
        }
        return List.copyOf(running);
    }

    private List<NodeId> storageLeft() {
        return leftOf(host.maps().current().members().stream()
                .filter(member -> member.role() == Role.STORAGE)
                .map(Member::id)
                .toList());
    }

    private boolean includeAHostOf(GroupPlacement group) {
        return group.hosts().stream().anyMatch(ids::contains);
    }
}
