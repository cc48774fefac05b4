package dev.driftwood.lab.load;

/** How clients choose the node to send a call to. */
public enum Balancing {
    /** Each call once, to the next node. */
    IN_TURN,
    /** Each call once, to the node with the fewest calls open, as a load balancer would. */
    LEAST_BUSY,
    /** To the next node, and again under the same key to the one after it while the call is unsettled. */
    FAILING_OVER
}
