package dev.driftwood.replication.routing;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.PeerState;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Who leads one group. A command that is sent to a paused node is in doubt for ever, so a node is not trusted with one
 * until it has itself said that it leads, or is the preferred leader and has just said that its replica has one. However many callers are looking, there is one search at a time.
 *
 * <p>A node of a large cluster looks for thousands of leaders, and most when it is slow and so doubts its peers. So the
 * first search asks only the likely leader, and no search asks a node that still owes an answer.
 */
final class LeaderSearch {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    /** A search does not wait out a paused replica. An answer that comes later still counts. */
    private static final Duration SEARCH_TIME = Duration.ofMillis(100);

    private final ReplicaHost host;
    private final GroupId group;
    private final RequestCoalescer<GroupId, Optional<NodeId>> searches =
            RequestCoalescer.ofQuery((_, _, _) -> search());
    private final AtomicReference<@Nullable NodeId> known = new AtomicReference<>();

    private final Set<NodeId> owingAnswers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isFirstSearch = new AtomicBoolean(true);

    /** A leader that a replica named and the map does not. */
    private volatile Set<NodeId> rumoured = Set.of();

    /** A replica that has just named a leader which this node cannot reach. */
    private volatile @Nullable Relay relay;

    private record Relay(NodeId follower, Deadline until) {}

    /** Who founded the group, if a redirect has named it. They stand in for a map that has not heard of it. */
    private volatile List<NodeId> founders = List.of();

    LeaderSearch(ReplicaHost host, GroupId group) {
        this.host = host;
        this.group = group;
    }

    void foundedBy(Set<NodeId> nodes) {
        founders = List.copyOf(nodes);
    }

    List<NodeId> voters() {
        return host.maps().current().group(group).map(GroupPlacement::voters).orElse(founders);
    }

    Optional<NodeId> lastKnown() {
        return Optional.ofNullable(known.get());
    }

    /** Spares the first search if it can. A preferred leader that does not lead refuses the command, and is then doubted. */
    void presumePreferredLeader() {
        if (isFirstSearch.get()) {
            host.maps()
                    .current()
                    .group(group)
                    .map(GroupPlacement::preferredLeader)
                    .filter(likely -> {
                        PeerState state = host.transport().stateOf(likely);
                        return state.hasLeader(group.value()) && !state.isLate() && isFirstSearch.getAndSet(false);
                    })
                    .ifPresent(likely -> known.compareAndSet(null, likely));
        }
    }

    Optional<NodeId> find(Deadline deadline) {
        lastKnown()
                .filter(leader ->
                        host.liveness().isSuspect(leader) || host.transport().isLate(leader))
                .ifPresent(this::doubt);
        return lastKnown().or(() -> RequestCoalescer.valueNow(searches.callDetached(group, deadline)));
    }

    /** A follower that can pass a command on, if the last search found a leader that only others reach. */
    Optional<NodeId> relay() {
        return Optional.ofNullable(relay)
                .filter(found -> !found.until().hasPassed())
                .map(Relay::follower);
    }

    void doubt(NodeId leader) {
        known.updateAndGet(current -> leader.equals(current) ? null : current);
    }

    private Optional<NodeId> search() {
        if (lastKnown().isPresent()) {
            return lastKnown();
        }
        Optional<GroupPlacement> mapped = host.maps().current().group(group);
        List<NodeId> hosts = mapped.map(GroupPlacement::hosts).orElse(founders);
        if (isFirstSearch.getAndSet(false)) {
            mapped.map(GroupPlacement::preferredLeader)
                    .filter(likely -> !host.liveness().isSuspect(likely))
                    .ifPresent(likely -> poll(Set.of(likely), hosts));
        }
        var candidates = new HashSet<>(hosts);
        candidates.addAll(rumoured);
        return lastKnown().or(() -> poll(candidates, hosts));
    }

    private Optional<NodeId> poll(Set<NodeId> candidates, List<NodeId> hosts) {
        List<NodeId> asked = candidates.stream().filter(owingAnswers::add).toList();
        ParallelPeerQuery.of(asked, node -> {
                    try {
                        return ask(node, hosts);
                    } finally {
                        owingAnswers.remove(node);
                    }
                })
                .await(_ -> lastKnown().isPresent(), Deadline.after(SEARCH_TIME));
        return lastKnown();
    }

    private Status ask(NodeId node, List<NodeId> hosts) throws CallFailed {
        var request = StatusRequest.newBuilder().setGroup(group.value()).build();
        Status status;
        try {
            status = host.transport().call(node, LocalReplica.WHO_LEADS, request, Deadline.after(CALL_TIMEOUT));
        } catch (CallFailed.Refused e) {
            if (!e.isBusy()) {
                host.maps().refreshFrom(node);
            }
            throw e;
        }
        if (!status.getLeader().isEmpty()) {
            NodeId leader = NodeId.parse(status.getLeader());
            if (leader.equals(node)) {
                known.set(leader);
            } else if (hosts.contains(leader) && host.liveness().isSuspect(leader)) {
                relay = new Relay(node, Deadline.after(SEARCH_TIME.multipliedBy(2)));
            } else if (!hosts.contains(leader)) {
                rumoured = Set.of(leader);
                host.maps().refreshFrom(node);
            }
        }
        return status;
    }
}
