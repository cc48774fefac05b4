package dev.driftwood.cluster.consensus.replica;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Split;
import dev.driftwood.cluster.consensus.ratis.ReplicaHost;
import dev.driftwood.cluster.consensus.state.Lineage;
import dev.driftwood.cluster.consensus.wire.Batch;
import dev.driftwood.cluster.consensus.wire.Remains;
import dev.driftwood.cluster.consensus.wire.RemainsRequest;
import dev.driftwood.cluster.consensus.wire.Revive;
import dev.driftwood.cluster.consensus.wire.Revived;
import dev.driftwood.cluster.consensus.wire.StatusRequest;
import dev.driftwood.cluster.consensus.witness.LogPosition;
import dev.driftwood.cluster.consensus.witness.WitnessProtocol;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.Group;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.map.Role;
import dev.driftwood.cluster.map.Shard;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.cluster.transport.Address;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Poll;
import dev.driftwood.cluster.transport.Rpc;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An operator's last resort, for groups whose majority is gone for good: one survivor becomes the only voter, and is
 * copied from as usual. It accepts the loss of whatever that survivor lacks, so nothing ever does this by itself.
 *
 * <p>Why it does no further harm. A group is revived only if the survivor's own log says that it has no majority left. That log
 * may be out of date, so the map must say so too, unless a change of voters is under way, which may have stopped the group
 * before the map heard of it. Only one host is revived, as a rule that with the longest log, and only once all that are left have said what they have.
 * They all find the same one, since the one that is revived is then in the latest era. The survivor keeps its whole log, since any of it may have been
 * committed, and carries on in a new {@link Era}. Any other replica is then so far behind
 * that it is sent the whole state, and is no longer heard by anyone who knows of the new era. A group that has no
 * survivor at all carries on from the newest of the {@link RetiredCopies}.
 */
public record Revival(ReplicaHost host, Replicas replicas) {
    private static final Rpc<Revive, Revived> RPC =
            Rpc.of("group.revive", Lane.CONTROL, Revive.parser(), Revived.parser());
    private static final Rpc<RemainsRequest, Remains> REMAINS =
            Rpc.of("group.remains", Lane.CONTROL, RemainsRequest.parser(), Remains.parser());
    private static final Rpc<Revive, Empty> GONE = Rpc.of("group.gone", Lane.CONTROL, Revive.parser(), Empty.parser());
    private static final Duration ROLL_CALL_TIMEOUT = Duration.ofSeconds(2);

    /** A node that has just rebooted may first have to outwait a lease. */
    private static final Duration CLEARING_TIMEOUT = WitnessProtocol.LEASE.multipliedBy(2);

    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration SEARCH_INTERVAL = Duration.ofMillis(500);

    private static final Comparator<Remains> BY_LOG = Comparator.comparing(
            remains -> new LogPosition(remains.getLastTerm(), remains.getLastIndex()), LogPosition.BY_AGE);

    /** A longer log may have given away keys whose last copy is in a shorter one. */
    private static final Comparator<Remains> BY_KEYS_AND_LOG = Comparator.<Remains>comparingInt(
                    remains -> Era.of(remains.getLastIndex()).number())
            .thenComparing(Remains::getHoldsChild)
            .thenComparing(BY_LOG);

    public void serve() {
        host.transport().serve(RPC, (request, caller) -> reviveHere(request, caller.deadline()));
        host.transport().serve(GONE, (request, _) -> giveUpIfWaiting(request));
        host.transport().serve(REMAINS, (request, caller) -> remainsHere(request, caller.deadline()));
        retiredCopies().serve();
    }

    /** See {@link dev.driftwood.cluster.consensus.Groups#revive}. */
    public List<GroupId> run(Set<String> names, Deadline deadline) throws NotApplied {
        ClusterMap map = host.maps().current();
        Set<NodeId> gone = silentMembersNamed(names, map);
        Revive request = Revive.newBuilder()
                .addAllGone(gone.stream().map(NodeId::toString).toList())
                .build();
        announce(request, gone, map, deadline.atMost(ROLL_CALL_TIMEOUT));
        var survivors = new HashSet<NodeId>();
        for (Group group : map.groups()) {
            heirOf(group, gone).ifPresent(survivors::add);
        }
        Map<NodeId, Revived> answers = Poll.<NodeId, Revived>of(
                        survivors, node -> host.transport().call(node, RPC, request, deadline))
                .await(_ -> false, deadline);
        if (answers.size() < survivors.size()) {
            survivors.removeAll(answers.keySet());
            throw new NotApplied("the last copies on " + survivors
                    + " are not ready. See their logs, `trust` any that waits and was not restored, and ask again");
        }
        return Stream.concat(answers.values().stream(), reviveFromRetired(gone, request, deadline).stream())
                .flatMap(answer -> answer.getGroupsList().stream())
                .distinct()
                .sorted()
                .map(GroupId::of)
                .toList();
    }

    /** A node that revives nothing may have had those that are gone as its witnesses, and only an operator can excuse them. */
    private void announce(Revive request, Set<NodeId> gone, ClusterMap map, Deadline deadline) {
        List<NodeId> left = map.members().stream()
                .filter(member -> member.role() == Role.STORAGE && !gone.contains(member.id()))
                .map(Member::id)
                .toList();
        var _ = Poll.<NodeId, Empty>of(left, node -> host.transport().call(node, GONE, request, deadline))
                .await(_ -> false, deadline);
    }

    /**
     * One that has enough witnesses goes on counting on all of them, in case the operator is wrong. One whose disk has yet to be
     * checked may be an old copy, and would give a majority to groups that get no new era.
     */
    private Empty giveUpIfWaiting(Revive request) {
        if (host.witnesses().waitingFor().filter(wait -> !wait.isAfterRestart()).isPresent()) {
            host.witnesses().giveUpOn(parse(request.getGoneList()));
        }
        return Empty.getDefaultInstance();
    }

    /**
     * The word clears a whole disk. So one that may be an old copy takes it only if all the groups in which those that are
     * gone may have known better get a new era. Otherwise it waits for other witnesses, or to be trusted.
     */
    private void giveUpOnceItIsSafe(Set<NodeId> gone, Deadline deadline) throws CallFailed {
        BooleanSupplier isSafe = () -> host.witnesses().isChecked()
                || host.maps().current().groupsOn(host.self()).stream().noneMatch(group -> outlives(group, gone));
        deadline.await(isSafe);
        if (!isSafe.getAsBoolean()) {
            throw new CallFailed.Refused("this disk may be an old copy of a group that is not revived");
        }
        host.witnesses().giveUpOn(gone);
    }

    /** Whether the group has lost a host, and still has a majority. */
    private static boolean outlives(Group group, Set<NodeId> gone) {
        long left =
                group.voters().stream().filter(voter -> !gone.contains(voter)).count();
        return left > group.voters().size() / 2 && group.hosts().stream().anyMatch(gone::contains);
    }

    private static Set<NodeId> parse(List<String> nodes) {
        return nodes.stream().map(NodeId::parse).collect(Collectors.toSet());
    }

    /** It takes several rounds if nodes must join first, or if a revived shard tells the map of another. */
    private List<Revived> reviveFromRetired(Set<NodeId> gone, Revive request, Deadline deadline) throws NotApplied {
        var answers = new ArrayList<Revived>();
        while (true) {
            ClusterMap map = host.maps().current();
            RetiredCopies.Search search = retiredCopies().search(map, gone, deadline);
            boolean knowsEveryShard = answers.stream()
                    .flatMap(answer -> answer.getChildrenList().stream())
                    .allMatch(child -> map.group(GroupId.of(child)).isPresent());
            if (search.newest().isEmpty() && knowsEveryShard) {
                if (!search.awaited().isEmpty()) {
                    throw new NotApplied(search.awaited()
                            + " may have newer copies. Ask again when they answer or are lost, or name them too");
                }
                return answers;
            }
            Map<Address, Revive.Builder> orders = search.ordersLike(request, map);
            Map<Address, Revived> done = Poll.<Address, Revived>of(
                            orders.keySet(),
                            node -> host.transport()
                                    .call(
                                            node,
                                            RPC,
                                            requireNonNull(orders.get(node)).build(),
                                            deadline))
                    .await(_ -> false, deadline);
            answers.addAll(done.values());
            if (done.size() < orders.size() || !deadline.pause(SEARCH_INTERVAL)) {
                throw new NotApplied("the copies that retired nodes left are not all taken up yet. Ask again");
            }
        }
    }

    private RetiredCopies retiredCopies() {
        return new RetiredCopies(host, replicas);
    }

    /** A node that has come back on an empty disk is another member with the same name, and answers only as itself. */
    private Set<NodeId> silentMembersNamed(Set<String> names, ClusterMap map) {
        List<NodeId> named = map.members().stream()
                .map(Member::id)
                .filter(id -> names.contains(id.name()))
                .toList();
        Deadline deadline = Deadline.after(ROLL_CALL_TIMEOUT);
        Set<NodeId> running = Poll.of(named, node -> answers(node, deadline))
                .await(_ -> false, deadline)
                .keySet();
        Set<NodeId> silent =
                named.stream().filter(node -> !running.contains(node)).collect(Collectors.toSet());
        for (String name : names) {
            if (silent.stream().noneMatch(node -> node.name().equals(name))) {
                throw new IllegalArgumentException("No member named " + name + " is missing.");
            }
        }
        return silent;
    }

    private boolean answers(NodeId node, Deadline deadline) throws CallFailed {
        try {
            host.transport().call(node, LocalReplica.STATUS, StatusRequest.getDefaultInstance(), deadline);
        } catch (CallFailed.Refused _) {
            // It is there to refuse.
        }
        return true;
    }

    private Revived reviveHere(Revive request, Deadline deadline) throws CallFailed, IOException, NotApplied {
        Set<NodeId> gone = parse(request.getGoneList());
        giveUpOnceItIsSafe(gone, deadline);
        BooleanSupplier isReady =
                () -> host.witnesses().isCleared() && host.witnesses().isVouchedFor();
        deadline.await(isReady);
        if (!isReady.getAsBoolean()) {
            throw new CallFailed.Refused("no witnesses vouch for this disk");
        }
        Era present = Era.awaitNew(InstantSource.system(), deadline);
        var revived = new HashSet<GroupId>();
        for (int group : request.getFromRetiredList()) {
            if (retiredCopies().revive(GroupId.of(group), present, deadline)) {
                revived.add(GroupId.of(group));
            }
        }
        // An empty replica may be a child's, whose keys are all in its parent here. So those come last.
        while (reviveEach(replica -> !isEmpty(replica), gone, revived, present, deadline)
                || !finishSplits(gone, request.getUnclaimedList(), revived)) {
            if (!deadline.pause(POLL)) {
                throw new NotApplied("a revived shard has yet to finish a split");
            }
        }
        reviveEach(Revival::isEmpty, gone, revived, present, deadline);
        return Revived.newBuilder()
                .addAllGroups(revived.stream().map(GroupId::value).toList())
                .addAllChildren(revived.stream()
                        .flatMap(group -> replicas.get(group).stream())
                        .flatMap(parent -> parent.splits().stream())
                        .map(split -> split.child().value())
                        .toList())
                .build();
    }

    /** Returns whether there were any. */
    private boolean reviveEach(
            Predicate<LocalReplica> due, Set<NodeId> gone, Set<GroupId> revived, Era present, Deadline deadline)
            throws CallFailed, IOException, NotApplied {
        var heirs = new ArrayList<LocalReplica>();
        for (LocalReplica replica : replicas.all()) {
            if (due.test(replica) && isHeir(replica, gone)) {
                heirs.add(replica);
            }
        }
        for (LocalReplica replica : heirs) {
            replicas.revive(replica, present, deadline);
            revived.add(replica.group());
        }
        return !heirs.isEmpty();
    }

    /**
     * Takes the next step of each split that a last copy was in the middle of, or had missed. Returns whether none is
     * left. A child that lives on by itself must not be born again, so for that one the parent only lets go of the keys.
     */
    private boolean finishSplits(Set<NodeId> gone, List<Integer> unclaimed, Set<GroupId> revived) throws NotApplied {
        boolean finished = true;
        for (LocalReplica parent : replicas.all()) {
            Optional<ShardId> pending = parent.lineage().pending().map(Split::child);
            Optional<MissedSplit> missed =
                    MissedSplit.of(parent.context(), host.maps().current());
            if (!parent.context().roster().voters().equals(Set.of(host.self()))
                    || (pending.isEmpty() && missed.isEmpty())) {
                continue;
            }
            finished = false;
            ShardId child = pending.orElseGet(() -> missed.orElseThrow().child());
            boolean isBornHere = (inherits(child, gone)
                            || unclaimed.contains(child.value())
                            || host.maps().current().group(child).isEmpty())
                    && (pending.isPresent()
                            || replicas.get(child).map(Revival::isEmpty).orElse(true));
            Batch.Builder steps = Batch.newBuilder();
            if (pending.isEmpty()) {
                steps.addCommands(Lineage.begin(missed.orElseThrow().range()));
            }
            if (isBornHere) {
                revived.add(child);
            } else {
                steps.addCommands(Lineage.end(child));
            }
            if (steps.getCommandsCount() > 0 && parent.isLeader()) {
                // Each step names what it expects to find, so the next turn may repeat it.
                var _ = parent.raft().leadership().commit(steps.build());
            }
        }
        return finished;
    }

    /** A listener will do, if it has more than a voter that is left. If none is left, the retired copies may have more. */
    private boolean isHeir(LocalReplica replica, Set<NodeId> gone) throws NotApplied {
        return !replica.isDamaged()
                && replica.raft().electorates().stream().anyMatch(voters -> isMinorityLeft(voters, gone))
                && inherits(replica.group(), gone);
    }

    /** Of a child that the map has not heard of, the founders say what the map would. */
    private boolean inherits(GroupId id, Set<NodeId> gone) throws NotApplied {
        Optional<Group> group = host.maps()
                .current()
                .group(id)
                .or(() -> foundersOf(id).map(founders -> Group.founded(id, List.copyOf(founders))));
        return group.isPresent() && heirOf(group.get(), gone).equals(Optional.of(host.self()));
    }

    /** The host with the longest log, if the group has lost its majority, or may have other voters than the map says. */
    private Optional<NodeId> heirOf(Group group, Set<NodeId> gone) throws NotApplied {
        List<NodeId> left = hostsLeft(group, gone);
        if (isMinorityLeft(group.voters(), gone)) {
            if (left.size() == 1) {
                return Optional.of(left.getFirst());
            }
            return Optional.of(
                    best(group, gone, BY_KEYS_AND_LOG, CLEARING_TIMEOUT)
                            .orElseThrow(
                                    () -> new NotApplied(
                                            "any of " + left + " may have the newest copy of " + group.id()
                                                    + ". Ask again when they all answer and none waits for `trust`, or name those that are gone too")));
        }
        boolean mayHaveStopped =
                !group.isSettled() && left.size() < group.hosts().size();
        return mayHaveStopped && left.stream().noneMatch(host.transport()::isUnresponsive)
                ? best(group, gone, BY_LOG, ROLL_CALL_TIMEOUT)
                : Optional.empty();
    }

    private static List<NodeId> hostsLeft(Group group, Set<NodeId> gone) {
        return group.hosts().stream().filter(node -> !gone.contains(node)).toList();
    }

    /** Empty unless all the hosts that are left answer. */
    private Optional<NodeId> best(Group group, Set<NodeId> gone, Comparator<Remains> order, Duration timeout) {
        List<NodeId> nodes = hostsLeft(group, gone);
        var request = RemainsRequest.newBuilder()
                .setGroup(group.id().value())
                .addAllGone(gone.stream().map(NodeId::toString).toList())
                .build();
        Deadline deadline = Deadline.after(timeout);
        Map<NodeId, Remains> remains = Poll.<NodeId, Remains>of(
                        nodes, node -> host.transport().call(node, REMAINS, request, deadline))
                .await(_ -> false, deadline);
        // Of those with the same log, a voter is sure to have the files.
        return nodes.stream()
                .filter(_ -> remains.size() == nodes.size())
                .max(Comparator.<NodeId, Remains>comparing(node -> requireNonNull(remains.get(node)), order)
                        .thenComparing(group.voters()::contains)
                        .thenComparing(group.wanted()::contains)
                        .thenComparing(Comparator.naturalOrder()));
    }

    private Remains remainsHere(RemainsRequest request, Deadline deadline) throws CallFailed {
        GroupId group = GroupId.of(request.getGroup());
        if (!host.witnesses().isCleared(group)) {
            giveUpOnceItIsSafe(parse(request.getGoneList()), deadline);
        }
        deadline.await(() -> host.witnesses().isCleared(group));
        // This comes first, so that a revival which begins meanwhile shows in the end of the log.
        boolean holdsChild = replicas.get(group).filter(this::holdsChild).isPresent();
        LogPosition end = replicas.soundEndOf(group)
                .orElseThrow(() -> new CallFailed.Refused("it is not known yet what this node has of " + group));
        return Remains.newBuilder()
                .setLastTerm(end.term())
                .setLastIndex(end.index())
                .setHoldsChild(holdsChild && end.index() >= 0)
                .build();
    }

    private boolean holdsChild(LocalReplica parent) {
        ClusterMap map = host.maps().current();
        Stream<ShardId> missed = MissedSplit.unknownTo(parent.context(), map).stream()
                .flatMap(split ->
                        map.shards().stream().filter(shard -> split.range().contains(new KeyHash(shard.firstHash()))))
                .map(Shard::id)
                .filter(shard -> map.holders(shard).contains(host.self()));
        // A child that is being revived is closed, and must not pass for one that is missing.
        synchronized (replicas) {
            return Stream.concat(missed, parent.lineage().pending().map(Split::child).stream())
                    .anyMatch(child -> replicas.get(child).map(Revival::isEmpty).orElse(true));
        }
    }

    private Optional<Set<NodeId>> foundersOf(GroupId child) {
        return replicas.all().stream()
                .map(LocalReplica::lineage)
                .flatMap(lineage -> Stream.concat(lineage.splits().stream(), lineage.pending().stream()))
                .filter(split -> split.child().equals(child))
                .map(split -> split.founders().voters())
                .findAny();
    }

    private static boolean isEmpty(LocalReplica replica) {
        return replica.raft().end().index() < 0;
    }

    /** Whether some of the voters are left, but no majority. */
    private static boolean isMinorityLeft(Collection<NodeId> voters, Set<NodeId> gone) {
        long left = voters.stream().filter(voter -> !gone.contains(voter)).count();
        return left > 0 && left <= voters.size() / 2;
    }
}
