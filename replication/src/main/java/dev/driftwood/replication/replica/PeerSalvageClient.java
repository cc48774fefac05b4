package dev.driftwood.replication.replica;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import dev.driftwood.replication.wire.Verification;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The other nodes that the map names for a group, as a damaged replica asks them for help. */
record PeerSalvageClient(ReplicaHost host, GroupId group, MonotonicClock clock, BooleanSupplier isStopping) {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration DISK_TIMEOUT = Duration.ofSeconds(10);

    List<NodeId> all() {
        return host.maps().current().group(group).stream()
                .flatMap(placement -> placement.hosts().stream())
                .filter(node -> !node.equals(host.self()))
                .toList();
    }

    /** Those whose replicas run, and know of no damage. */
    Map<NodeId, Status> soundOnes() {
        var sound = new TreeMap<NodeId, Status>();
        for (NodeId node : all()) {
            ask(node, LocalReplica.STATUS, request(), STATUS_TIMEOUT)
                    .filter(Status::getSound)
                    .ifPresent(status -> sound.put(node, status));
        }
        return sound;
    }

    /** Waits while the node reads all of it. */
    boolean hasSoundState(NodeId node) {
        Verification.Result result = Verification.Result.UNFINISHED;
        while (result == Verification.Result.UNFINISHED) {
            result = ask(node, StateVerifier.RPC, request())
                    .map(Verification::getResult)
                    .orElse(Verification.Result.UNSOUND);
        }
        return result == Verification.Result.SOUND;
    }

    /** Empty if the call fails. */
    <Q extends MessageLite, R extends MessageLite> Optional<R> ask(NodeId node, Rpc<Q, R> rpc, Q request) {
        return ask(node, rpc, request, DISK_TIMEOUT);
    }

    private <Q extends MessageLite, R extends MessageLite> Optional<R> ask(
            NodeId node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        try {
            return isStopping.getAsBoolean()
                    ? Optional.empty()
                    : Optional.of(host.transport().call(node, rpc, request, Deadline.after(clock, timeout)));
        } catch (CallFailed _) {
            return Optional.empty();
        }
    }

    private StatusRequest request() {
        return StatusRequest.newBuilder().setGroup(group.value()).build();
    }
}
