package dev.driftwood.replication.replica;

import static dev.driftwood.replication.witness.LogPosition.BY_AGE;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Copies;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Revive;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the replicas that retired members have left on their disks, for a {@link Revival} of groups that have no voter left.
 *
 * <p>Why that is safe. Such a copy may be of any age, like any survivor, and the operator has accepted that. Its member's
 * promises do not bind, since it is another member that carries on, and in a new era. A copy counts only if the map names
 * its member as a voter, so none is from another cluster. And none counts while any node that answers is a voter by its own log.
 *
 * <p>Why no better copy is passed over. A replica that has no vote competes with the retired ones. Every running node must say
 * what it has, and a silent one that may have more is waited for until it has been given up.
 */
record RetiredCopies(ReplicaHost host, LocalReplicas replicas) {
    private static final Logger log = LoggerFactory.getLogger(RetiredCopies.class);
    private static final Rpc<Revive, Copies> RPC =
            Rpc.of("group.retired-copies", TrafficClass.CONTROL, Revive.parser(), Copies.parser());
    private static final Duration ROLL_CALL_TIMEOUT = Duration.ofSeconds(8);

    /** @param holder is called at its address, since it cannot join while the map's group is down */
    record Found(GroupId group, NodeId holder, Address address, LogPosition end) {}

    /**
     * @param unclaimed groups of which no node has anything
     * @param awaited silent nodes without whose answers some copies are not used
     */
    record Search(List<Found> newest, List<GroupId> unclaimed, Set<NodeId> awaited) {
        /** A node can take a shard only once it has joined, for which the map's group must come first. */
        Map<Address, Revive.Builder> ordersLike(Revive request, ClusterMap map) {
            var orders = new HashMap<Address, Revive.Builder>();
            for (Found copy : newest) {
                if (copy.group().equals(GroupId.MAP)
                        || map.member(copy.holder()).isPresent()) {
                    orders.computeIfAbsent(copy.address(), _ -> request.toBuilder())
                            .addFromRetired(copy.group().value());
                }
            }
            orders.values().forEach(order -> unclaimed.forEach(group -> order.addUnclaimed(group.value())));
            return orders;
        }
    }

    private record Copy(ReplicaFolder folder, LogPosition end) {}

    void serve() {
        host.transport().serve(RPC, (request, _) -> describe(request));
    }

    /** Looks for the newest copy of each group whose voters are all gone. */
    Search search(ClusterMap map, Set<NodeId> gone, Deadline deadline) throws NotApplied {
        List<GroupPlacement> groups = map.groups().stream()
                .filter(group -> gone.containsAll(group.voters()))
                .toList();
        var search = new Search(new ArrayList<>(), new ArrayList<>(), new TreeSet<>());
        if (groups.isEmpty()) {
            return search;
        }
        Map<Address, Copies> answers = ask(map, groups, deadline);
        for (GroupPlacement group : groups) {
            if (answers.values().stream()
                    .anyMatch(answer ->
                            answer.getVotesInList().contains(group.id().value()))) {
                continue;
            }
            Optional<Found> newest = answers.entrySet().stream()
                    .flatMap(answer -> copiesOf(group.id(), answer.getKey(), answer.getValue()))
                    .max(Comparator.comparing(Found::end, BY_AGE).thenComparing(Found::holder));
            List<NodeId> silent = Stream.concat(
                            mayHaveCarriedOn(group, map, gone)
                                    .filter(node -> answers.values().stream()
                                            .noneMatch(
                                                    answer -> answer.getNode().equals(node.toString()))),
                            // The map may be too old to know where the group has moved.
                            storageOf(map)
                                    .filter(member -> !member.lost() && !answers.containsKey(member.address()))
                                    .map(Member::id)
                                    .filter(node -> !gone.contains(node)))
                    .toList();
            if (!silent.isEmpty()) {
                search.awaited().addAll(silent);
            } else if (newest.isEmpty()) {
                search.unclaimed().add(group.id());
            } else {
                search.newest().add(newest.get());
            }
        }
        if (!search.awaited().isEmpty()) {
            // A parent would let go of keys that its child may turn out to lack. Only the map's group can end the wait.
            search.newest().removeIf(copy -> !copy.group().equals(GroupId.MAP));
        }
        return search;
    }

    /** Revives the group from the newest copy on this disk, unless that has been done. */
    boolean revive(GroupId group, RecoveryEpoch present, Deadline deadline) throws IOException, NotApplied, CallFailed {
        synchronized (replicas) {
            if (votesIn(group)) {
                return false;
            }
            Copy copy = find(group).orElseThrow(() -> new NotApplied("there is no retired copy of " + group));
            Optional<LocalReplica> own =
                    replicas.get(group).filter(replica -> replica.folder().equals(copy.folder()));
            if (own.isPresent()) {
                replicas.revive(own.get(), present, deadline);
            } else {
                replicas.reviveFrom(copy.folder(), present, deadline);
            }
            return true;
        }
    }

    /** Gives a founder that has retired from this disk the child that it may not have seeded. Returns false if there is none. */
    boolean keepSeed(LocalReplica parent, CompletedSplit split) throws IOException, NotApplied {
        synchronized (replicas) {
            List<Path> founders = host.identity().foldersLeftBy(split.founders().voters());
            if (founders.isEmpty()) {
                return false;
            }
            var child = ReplicaFolder.in(founders.getFirst(), split.child());
            if (endOf(child).index() >= 0) {
                return true;
            }
            Files.createDirectories(child.path());
            ChecksummedFile.syncFolder(child.path().resolveSibling(""));
            if (parent.state()
                    .seed(split.child(), child.incoming(), host.machines())
                    .isEmpty()) {
                return false;
            }
            child.adoptIncoming();
            return true;
        }
    }

    /** Reading a node's copies can take long or fail, which must not pass for its having none. So a roll call comes first. */
    private Map<Address, Copies> ask(ClusterMap map, List<GroupPlacement> groups, Deadline deadline) throws NotApplied {
        Deadline rollCall = deadline.atMost(ROLL_CALL_TIMEOUT);
        Set<Address> addresses = storageOf(map).map(Member::address).collect(Collectors.toSet());
        var running = new HashSet<>(ParallelQuery.of(addresses, address -> answers(address, rollCall))
                .await(_ -> false, rollCall)
                .keySet());
        Revive.Builder builder = Revive.newBuilder();
        groups.forEach(group -> builder.addFromRetired(group.id().value()));
        Revive request = builder.build();
        Map<Address, Copies> answers = ParallelQuery.<Address, Copies>of(
                        running, address -> host.transport().call(address, RPC, request, deadline))
                .await(_ -> false, deadline);
        running.removeAll(answers.keySet());
        if (!running.isEmpty()) {
            throw new NotApplied("the nodes at " + running
                    + " have not said what copies they have. Trust any that waits for its witnesses, and ask again");
        }
        return answers;
    }

    private boolean answers(Address address, Deadline deadline) throws CallFailed {
        try {
            host.transport().call(address, RPC, Revive.getDefaultInstance(), deadline);
        } catch (CallFailed.Refused _) {
            // It is there to refuse.
        }
        return true;
    }

    private static Stream<Member> storageOf(ClusterMap map) {
        return map.members().stream().filter(member -> member.role() == Role.STORAGE);
    }

    /**
     * A newcomer may have become a voter, and a voter's successor may have revived the group already. An operator who names the
     * voter need not mean its successor, so that is waited for until the map declares it lost, if the map can.
     */
    private static Stream<NodeId> mayHaveCarriedOn(GroupPlacement group, ClusterMap map, Set<NodeId> gone) {
        Stream<NodeId> successors = group.voters().stream()
                .flatMap(voter -> map.memberNamed(voter.name()).stream())
                .filter(member -> !member.lost() && !group.voters().contains(member.id()))
                .map(Member::id)
                .filter(node -> !group.id().equals(GroupId.MAP) || !gone.contains(node));
        return Stream.concat(successors, group.hosts().stream().filter(node -> !gone.contains(node)));
    }

    private static Stream<Found> copiesOf(GroupId group, Address address, Copies answer) {
        return answer.getRetiredList().stream()
                .filter(copy -> copy.getGroup() == group.value())
                .map(copy -> new Found(group, NodeId.parse(answer.getNode()), address, LogPosition.endOf(copy)));
    }

    private Copies describe(Revive request) throws IOException, CallFailed {
        if (!host.witnesses().isCleared() && host.witnesses().needsWitnesses()) {
            throw new CallFailed.Refused("this disk has not been cleared");
        }
        Copies.Builder copies = Copies.newBuilder().setNode(host.self().toString());
        for (int group : request.getFromRetiredList()) {
            // A revival that is under way has the replica closed.
            synchronized (replicas) {
                if (votesIn(GroupId.of(group))) {
                    copies.addVotesIn(group);
                } else {
                    find(GroupId.of(group))
                            .ifPresent(copy -> copies.addRetired(Progress.newBuilder()
                                    .setGroup(group)
                                    .setLastTerm(copy.end().term())
                                    .setLastIndex(copy.end().index())));
                }
            }
        }
        return copies.build();
    }

    private boolean votesIn(GroupId group) {
        return replicas.get(group).stream()
                .flatMap(replica -> replica.raft().electorates().stream())
                .anyMatch(voters -> voters.contains(host.self()));
    }

    private Optional<Copy> find(GroupId group) throws IOException {
        List<NodeId> voters =
                host.maps().current().group(group).map(GroupPlacement::voters).orElse(List.of());
        var copies = new ArrayList<Copy>();
        for (Path retired : host.identity().foldersLeftBy(voters)) {
            var folder = ReplicaFolder.in(retired, group);
            copies.add(new Copy(folder, endOf(folder)));
        }
        // A newcomer may have been sent more than was in the voters' backups. It comes last, so that it loses a tie.
        replicas.get(group)
                .filter(replica -> !replica.isDamaged())
                .ifPresent(replica ->
                        copies.add(new Copy(replica.folder(), replica.raft().end())));
        return copies.stream().filter(copy -> copy.end().index() >= 0).max(Comparator.comparing(Copy::end, BY_AGE));
    }

    private LogPosition endOf(ReplicaFolder folder) throws IOException {
        folder.settle();
        if (!folder.hasState()) {
            return LogPosition.NONE;
        }
        try (var state = new ReplicaDatabase(folder.group(), folder.state(), host.memory())) {
            return folder.log().endAfter(state.applied());
        } catch (DamagedReplicaException e) {
            log.warn("{} is of no use for a revival: {}", folder.path(), e.getMessage());
            return LogPosition.NONE;
        }
    }
}
