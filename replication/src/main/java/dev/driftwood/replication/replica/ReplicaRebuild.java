package dev.driftwood.replication.replica;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.wire.Status;
import java.io.IOException;
import java.util.Map;

/**
 * Gives up a damaged replica, once another leads that has checked every byte of its own state. Until then it may have the only
 * copy of some row or entry. So one that can run goes on voting and acknowledging, and may even lead for long enough to pass its log on.
 */
record ReplicaRebuild(LocalReplicas replicas, PeerSalvageClient others) {
    /** Returns false if there is no such leader. */
    boolean run() throws IOException {
        for (Map.Entry<NodeId, Status> holder : others.soundOnes().entrySet()) {
            boolean hasCommitted =
                    holder.getValue().getLeader().equals(holder.getKey().toString());
            if (hasCommitted && others.hasSoundState(holder.getKey())) {
                replicas.replacer().discard(others.group(), holder.getValue().getTerm());
                return true;
            }
        }
        return false;
    }
}
