package dev.driftwood.replication.ratis;

import dev.driftwood.base.FatalError;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Applied;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Stops the node if its replica has applied other entries than a leader has. Raft compares only terms and indices, so
 * after a vote was forgotten, as an operator's word for an old disk can bring about, it would never notice.
 *
 * <p>Why it never stops a sound node: only committed entries are applied, so all replicas that reach an index have the
 * same history there, whichever term they are in and however late they say so. Thread-safe.
 */
final class ForkDetector {
    private final ReplicaDatabase state;

    /** The earliest, since the follower of a busy leader may never reach the latest, and the latest, after which none may come. */
    private final NavigableMap<Long, Claim> awaited = new TreeMap<>();

    private record Claim(NodeId leader, long history) {}

    ForkDetector(ReplicaDatabase state) {
        this.state = state;
    }

    synchronized void hear(NodeId leader, long index, long history) {
        awaited.put(index, new Claim(leader, history));
        compare();
        if (awaited.size() > 2) {
            awaited.remove(awaited.higherKey(awaited.firstKey()));
        }
    }

    /** Call it after each entry. */
    synchronized void compare() {
        Applied own = state.applied();
        Claim claim = awaited.get(own.getIndex());
        if (claim != null && claim.history != own.getHistory()) {
            throw FatalError.stop(
                    "%s has forked: up to entry %d, this node and %s have applied different entries. See docs/recovery.md"
                            .formatted(state.context().group(), own.getIndex(), claim.leader),
                    null);
        }
        awaited.headMap(own.getIndex(), true).clear();
    }
}
