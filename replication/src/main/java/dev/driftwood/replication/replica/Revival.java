package dev.driftwood.replication.replica;

import static java.util.Objects.requireNonNull;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Revive;
import dev.driftwood.replication.wire.Revived;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * An operator's last resort, for groups whose majority is gone for good: one survivor becomes the only voter, and is
 * copied from as usual. It accepts the loss of whatever that survivor lacks, so nothing ever does this by itself.
 *
 * <p>Why it does no further harm. A group is revived only if the survivor's own log says that it has no majority left. That log
 * may be out of date, so the map must say so too, unless a change of voters is under way, which may have stopped the group
 * before the map heard of it. If the log has missed the map's voters, the map's word is enough.
 * Only one of the {@link Survivors} is revived. It keeps its whole log, since any of it may have been
 * committed, and carries on in a new {@link RecoveryEpoch}. Any other replica is then so far behind that it is sent the whole state,
 * and is no longer heard by anyone who knows of the new era. So {@link EmptyGroups} come first. A group that has no
 * survivor at all carries on from the newest of the {@link RetiredCopies}.
 */
public record Revival(ReplicaHost host, LocalReplicas replicas) {
    private static final Rpc<Revive, Revived> RPC =
            Rpc.of("group.revive", TrafficClass.CONTROL, Revive.parser(), Revived.parser());
    private static final Duration SEARCH_INTERVAL = Duration.ofMillis(500);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(8);

    public void serve() {
        var turn = new Semaphore(1);
        host.transport().serve(RPC, (request, caller) -> reviveInTurn(turn, request, caller.deadline()));
        GoneNodes.serve(host);
        Survivors.serve(host, replicas);
        retiredCopies().serve();
    }

    /** A replica is closed while it is revived, and a second call would take it for one that this node does not have. */
    private Revived reviveInTurn(Semaphore turn, Revive request, Deadline deadline)
            throws CallFailed, IOException, NotApplied {
        while (!turn.tryAcquire()) {
            if (!deadline.pause(SEARCH_INTERVAL)) {
                throw new NotApplied("another revival is under way here");
            }
        }
        try {
            return new LocalRevival(host, replicas, request, deadline).run();
        } finally {
            turn.release();
        }
    }

    /** See {@link dev.driftwood.replication.Groups#revive}. */
    public List<GroupId> run(Set<String> names, Deadline deadline) throws NotApplied {
        // A node that has only just started must not pass for silent.
        var _ = deadline.pause(Transport.REDIAL_PAUSE);
        GoneNodes gone = GoneNodes.named(host, names);
        gone.announce(deadline.atMost(GoneNodes.ROLL_CALL_TIMEOUT));
        var survivors = new Survivors(host, gone);
        var empty = new EmptyGroups(survivors, host.maps().current());
        var heirs = new HashSet<>(empty.orders().keySet());
        for (GroupPlacement group : empty.map().groups()) {
            survivors.heirOf(group).ifPresent(heirs::add);
        }
        Revive request = Revive.newBuilder()
                .addAllGone(gone.print())
                .addAllTaken(empty.taken().stream().map(GroupId::value).toList())
                .build();
        var answers = new ArrayList<Revived>();
        answers.addAll(order(
                empty.orders().keySet(),
                node -> request.toBuilder()
                        .addAllFromCopies(empty.orders().get(node))
                        .build(),
                deadline));
        answers.addAll(order(heirs, _ -> request, deadline));
        answers.addAll(reviveFromRetired(gone.ids(), request, deadline));
        List<GroupId> revived = answers.stream()
                .flatMap(answer -> answer.getGroupsList().stream())
                .distinct()
                .sorted()
                .map(GroupId::of)
                .toList();
        checkHaveLeaders(
                survivors, group -> !revived.contains(group) && !empty.taken().contains(group), deadline);
        return revived;
    }

    /** A group may have been passed over because it has no need, or because nothing is left that it could carry on from. */
    private void checkHaveLeaders(Survivors survivors, Predicate<GroupId> wasPassedOver, Deadline deadline)
            throws NotApplied {
        List<GroupId> leaderless = host.maps().current().groups().stream()
                .filter(survivors.gone()::mayHaveStopped)
                .map(GroupPlacement::id)
                .filter(wasPassedOver)
                .toList();
        Deadline election = deadline.atMost(ELECTION_TIMEOUT);
        while (!leaderless.isEmpty()) {
            leaderless = survivors.leaderlessAmong(leaderless);
            if (!leaderless.isEmpty() && !election.pause(SEARCH_INTERVAL)) {
                throw new NotApplied(leaderless
                        + " still have no leader. Start or name their other holders, `trust` any that waits and was"
                        + " not restored, and ask again. A group of which no sound copy is left cannot be revived");
            }
        }
    }

    private Collection<Revived> order(Set<NodeId> nodes, Function<NodeId, Revive> request, Deadline deadline)
            throws NotApplied {
        Map<NodeId, Revived> answers = ParallelQuery.<NodeId, Revived>of(
                        nodes, node -> host.transport().call(node, RPC, request.apply(node), deadline))
                .await(_ -> false, deadline);
        if (answers.size() < nodes.size()) {
            throw new NotApplied("the last copies on "
                    + nodes.stream().filter(node -> !answers.containsKey(node)).toList()
                    + " are not ready. See their logs, `trust` any that waits and was not restored, and ask again");
        }
        return answers.values();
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
            Map<Address, Revived> done = ParallelQuery.<Address, Revived>of(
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
}
