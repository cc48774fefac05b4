package dev.driftwood.cluster.consensus.ratis;

import dev.driftwood.cluster.Fatal;
import dev.driftwood.cluster.consensus.state.State;
import dev.driftwood.cluster.consensus.wire.Applied;
import dev.driftwood.cluster.identity.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * Stops the node if its replica has applied other entries than a leader has. Raft compares only terms and indices, so
 * after a vote was forgotten, as an operator's word for an old disk can bring about, it would never notice.
 *
 * <p>Why it never stops a sound node: only committed entries are applied, so all replicas that reach an index have the
 * same history there, whichever term they are in and however late they say so. Thread-safe.
 */
final class ForkDetector {
    private final State state;

    /** Kept until the state reaches it. A follower of a busy leader would never catch up with the latest. */
    private @Nullable Claim awaited;

    private record Claim(NodeId leader, long index, long history) {}

    ForkDetector(State state) {
        this.state = state;
    }

    synchronized void hear(NodeId leader, long index, long history) {
        if (awaited == null || index < awaited.index) {
            awaited = new Claim(leader, index, history);
        }
        compare();
    }

    /** Call it after each entry. */
    synchronized void compare() {
        Applied own = state.applied();
        if (awaited == null || own.getIndex() < awaited.index) {
            return;
        }
        if (own.getIndex() == awaited.index && own.getHistory() != awaited.history) {
            throw Fatal.stop(
                    "%s has forked: up to entry %d, this node and %s have applied different entries. See docs/operations.md"
                            .formatted(state.context().group(), own.getIndex(), awaited.leader),
                    null);
        }
        awaited = null;
    }
}
