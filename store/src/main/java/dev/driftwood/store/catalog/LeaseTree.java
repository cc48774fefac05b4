package dev.driftwood.store.catalog;

import com.google.protobuf.Int64Value;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.store.wire.LeaseRequest;
import java.time.Duration;
import java.util.Optional;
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
                .filter(node -> !transport.isUnresponsive(node) && !transport.isSwamped(node));
        var request = LeaseRequest.newBuilder()
                .setDigest(digest)
                .setWantedMillis(wanted.toMillis())
                .build();
        try {
            return parent.isEmpty()
                    ? Duration.ZERO
                    : Duration.ofMillis(transport
                            .call(parent.get(), CONFIRM, request, deadline)
                            .getValue());
        } catch (CallFailed _) {
            return Duration.ZERO;
        }
    }

    static Optional<NodeId> parentOf(NodeId node, ClusterMap map) {
        int place = map.placeAmongMembers(node) / CHILDREN - 1;
        return place < 0
                ? Optional.empty()
                : Optional.of(map.members().get(place).id());
    }
}
