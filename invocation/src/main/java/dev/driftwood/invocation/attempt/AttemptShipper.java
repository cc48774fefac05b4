package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.net.identity.NodeId;

/** Carries an attempt to another node. */
public interface AttemptShipper {
    /**
     * Returns whether the node has taken the attempt over. If not, the continuation is still good here. The node may
     * have taken it all the same and its reply been lost, which only makes a rival attempt.
     */
    boolean ship(NodeId node, Attempt attempt, Continuation rest);
}
