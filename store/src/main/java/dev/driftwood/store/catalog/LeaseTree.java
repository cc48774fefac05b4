package dev.driftwood.store.catalog;

import com.google.protobuf.Int64Value;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.PeerState;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.store.wire.LeaseRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Passes leases on the catalog down a tree of the members, so that no node renews more than a few dozen. The first members ask the
 * groups themselves, as does any node whose parent cannot help it. So nodes need not agree on the tree.
 */
public record LeaseTree(Transport transport, Supplier<ClusterMap> maps) implements LeaseSource {
    private static final int CHILDREN = 32;
    private static final Rpc<LeaseRequest, Int64Value> CONFIRM =
            Rpc.of("catalog.lease", TrafficClass.CONTROL, LeaseRequest.parser(), Int64Value.parser());

    public void join(Catalog catalog) {
        ReadLease lease = catalog.lease();
        lease.extendFrom(this);
        transport.serve(
                CONFIRM,
                (request, caller) -> Int64Value.of(lease.confirm(
                                request.getDigest(), Duration.ofMillis(request.getWantedMillis()), caller.deadline())
                        .toMillis()));
    }

    @Override
    public Duration confirm(long digest, Duration wanted, Deadline deadline) {
        Optional<NodeId> parent = parentOf(transport.self(), maps.get())
                .filter(node -> !transport.isLate(node) && !transport.isSwamped(node));
        var request = LeaseRequest.newBuilder()
                .setDigest(digest)
                .setWantedMillis(wanted.toMillis())
                .build();
        if (parent.isEmpty()) {
            return Duration.ZERO;
        }
        // If a slow parent were given up, a busy cluster would send all of its renewals to the primary.
        var reply = transport.callAsync(parent.get(), CONFIRM, request, deadline);
        while (!reply.isDone() && !deadline.hasPassed() && !transport.isLate(parent.get())) {
            var _ = TimeoutScheduler.awaitUntil(reply::isDone, () -> reply, deadline.atMost(ReadLease.HEDGE_AFTER));
        }
        return reply.state() == Future.State.SUCCESS
                ? Duration.ofMillis(reply.resultNow().getValue())
                : Duration.ZERO;
    }

    @Override
    public boolean isPrimaryWell() {
        List<PeerState> holders =
                maps.get().holders(GroupId.MAP).stream().map(transport::watch).toList();
        return holders.stream().noneMatch(PeerState::isLate)
                && holders.stream().anyMatch(holder -> holder.hasLeader(GroupId.MAP.value()));
    }

    static Optional<NodeId> parentOf(NodeId node, ClusterMap map) {
        int place = map.placeAmongMembers(node) / CHILDREN - 1;
        return place < 0
                ? Optional.empty()
                : Optional.of(map.members().get(place).id());
    }
}
