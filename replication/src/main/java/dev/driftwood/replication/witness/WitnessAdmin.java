package dev.driftwood.replication.witness;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.wire.SilentWitnesses;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets an operator, through any node, see which nodes wait for their witnesses and end that wait. A node is asked
 * directly, because the map's group is often among those that wait.
 */
public record WitnessAdmin(Transport transport) {
    private static final Rpc<Empty, SilentWitnesses> WAITING =
            Rpc.of("witness.waiting", TrafficClass.CONTROL, Empty.parser(), SilentWitnesses.parser());
    private static final Rpc<Empty, BoolValue> TRUST =
            Rpc.of("witness.trust", TrafficClass.CONTROL, Empty.parser(), BoolValue.parser());

    void serve(Witnesses own) {
        transport.serve(
                WAITING,
                (_, _) -> own.waitingFor()
                        .map(wait -> SilentWitnesses.newBuilder()
                                .addAllNames(wait.silentNames())
                                .setAdvice(own.adviceOn(wait))
                                .build())
                        .orElse(SilentWitnesses.getDefaultInstance()));
        transport.serve(TRUST, (_, _) -> BoolValue.of(own.trustDisk()));
    }

    /** For each of these nodes that answers and is waiting, what it waits for. */
    public Map<NodeId, SilentWitnesses> waitingAmong(Collection<NodeId> nodes, Deadline deadline) {
        var waiting = new HashMap<>(ParallelPeerQuery.<NodeId, SilentWitnesses>of(
                        nodes, node -> transport.call(node, WAITING, Empty.getDefaultInstance(), deadline))
                .await(_ -> false, deadline));
        waiting.values().removeIf(silent -> silent.getNamesCount() == 0);
        return waiting;
    }

    /** See {@link WitnessProtocol#trustDisk}. */
    public boolean trustDiskOf(NodeId node, Deadline deadline) throws CallFailed {
        return transport.call(node, TRUST, Empty.getDefaultInstance(), deadline).getValue();
    }
}
