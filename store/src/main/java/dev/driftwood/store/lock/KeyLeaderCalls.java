package dev.driftwood.store.lock;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.peer.ShardClient;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the calls of the {@link LockService} to a key's leader. One that fails only costs time, so none of them throws. */
record KeyLeaderCalls(Transport transport, Groups groups, ShardClient shards, MonotonicClock clock) {
    private static final Logger log = LoggerFactory.getLogger(KeyLeaderCalls.class);

    <Q extends MessageLite> void tell(ObjectName name, Rpc<Q, ?> rpc, Q request) {
        Thread.startVirtualThread(() -> {
            var _ = call(name, rpc, request, Deadline.after(clock, KeyLock.LONGEST_LEASE));
        });
    }

    <Q extends MessageLite, R extends MessageLite> Optional<R> call(
            ObjectName name, Rpc<Q, R> rpc, Q request, Deadline deadline) {
        return call(name, rpc, request, deadline, () -> {});
    }

    /** @param ifShed runs if a leader was too busy to look at the request */
    <Q extends MessageLite, R extends MessageLite> Optional<R> call(
            ObjectName name, Rpc<Q, R> rpc, Q request, Deadline deadline, Runnable ifShed) {
        ShardId shard = shards.of(name.hash());
        Optional<NodeId> known = groups.leader(shard);
        return known.flatMap(leader -> callAt(leader, rpc, request, deadline, ifShed))
                .or(() -> groups.askForLeader(shard, deadline.atMost(LockService.LOOK_PATIENCE))
                        .filter(leader -> !known.equals(Optional.of(leader)))
                        .flatMap(leader -> callAt(leader, rpc, request, deadline, ifShed)));
    }

    private <Q extends MessageLite, R extends MessageLite> Optional<R> callAt(
            NodeId leader, Rpc<Q, R> rpc, Q request, Deadline deadline, Runnable ifShed) {
        try {
            return Optional.of(transport.call(leader, rpc, request, deadline));
        } catch (CallFailed failure) {
            log.debug("{} failed at {}: {}", rpc.name(), leader, failure.getMessage());
            if (failure instanceof CallFailed.Refused refusal && refusal.isBusy()) {
                ifShed.run();
            }
            return Optional.empty();
        }
    }
}
