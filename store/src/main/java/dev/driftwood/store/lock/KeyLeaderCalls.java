package dev.driftwood.store.lock;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.RpcHandler;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.peer.ShardClient;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the calls of the {@link LockService} to a key's leader, by way of a follower if this node does not reach the leader itself. One
 * that fails only costs time, so none of them throws.
 */
record KeyLeaderCalls(Transport transport, Groups groups, ShardClient shards, MonotonicClock clock) {
    private static final Logger log = LoggerFactory.getLogger(KeyLeaderCalls.class);

    /** A follower passes a call on to its leader, under a name that is never passed on again. */
    <Q extends MessageLite, R extends MessageLite> void serve(
            Rpc<Q, R> rpc, Function<Q, String> keyOf, RpcHandler<Q, R> atLeader) {
        Rpc<Q, R> relayed = Rpc.of(rpc.name() + ".relayed", rpc.lane(), rpc.requests(), rpc.replies());
        transport.serve(relayed, atLeader);
        transport.serve(rpc, (request, caller) -> {
            ShardId shard = shards.of(KeyHash.of(keyOf.apply(request)));
            Optional<NodeId> other = groups.leader(shard)
                    .filter(leader -> !leader.equals(transport.self())
                            && !transport.isUnresponsive(leader)
                            && !shards.isLedHere(shard));
            return other.isPresent()
                    ? transport.call(other.get(), relayed, request, caller.deadline())
                    : atLeader.handle(request, caller);
        });
    }

    <Q extends MessageLite> void tell(ObjectName name, Rpc<Q, ?> rpc, Q request) {
        Thread.startVirtualThread(() -> {
            var _ = call(name, rpc, request, Deadline.after(clock, KeyLock.LONGEST_LEASE), _ -> {});
        });
    }

    /** @param failures is told why each node that was asked gave no answer */
    <Q extends MessageLite, R extends MessageLite> Optional<R> call(
            ObjectName name, Rpc<Q, R> rpc, Q request, Deadline deadline, Consumer<CallFailed> failures) {
        ShardId shard = shards.of(name.hash());
        Optional<NodeId> known = groups.leader(shard).filter(leader -> !transport.isUnresponsive(leader));
        return known.flatMap(leader -> callAt(leader, rpc, request, deadline, failures))
                .or(() -> groups.askForWayToLeader(shard, deadline.atMost(LockService.LOOK_PATIENCE))
                        .filter(node -> !known.equals(Optional.of(node)))
                        .flatMap(node -> callAt(node, rpc, request, deadline, failures)));
    }

    private <Q extends MessageLite, R extends MessageLite> Optional<R> callAt(
            NodeId node, Rpc<Q, R> rpc, Q request, Deadline deadline, Consumer<CallFailed> failures) {
        try {
            return Optional.of(transport.call(node, rpc, request, deadline));
        } catch (CallFailed failure) {
            log.debug("{} failed at {}: {}", rpc.name(), node, failure.getMessage());
            failures.accept(failure);
            return Optional.empty();
        }
    }
}
