package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import java.io.IOException;
import java.time.Duration;

/**
 * Gives up a replica whose state is damaged, once another leads that has a sound one. Until then its log may be the only
 * copy of the last entries, so it goes on voting and acknowledging, and may even lead for long enough to pass them on.
 */
record ReplicaRebuild(ReplicaHost host, LocalReplicas replicas, LocalReplica replica, NodeId leader) {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    void run() throws IOException {
        var request =
                StatusRequest.newBuilder().setGroup(replica.group().value()).build();
        try {
            Status status = host.transport().call(leader, LocalReplica.STATUS, request, Deadline.after(STATUS_TIMEOUT));
            boolean hasCommitted = status.getLeader().equals(leader.toString());
            if (hasCommitted && status.getSound()) {
                replicas.replacer().discard(replica, status.getTerm());
            }
        } catch (CallFailed _) {
            // The next turn asks again.
        }
    }
}
