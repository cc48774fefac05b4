package dev.driftwood.invocation.placement;

import dev.driftwood.net.identity.NodeId;

/** Where a function should resume. */
public sealed interface PlacementDecision {
    PlacementDecision HERE = new Here();

    /** Bytes that this node lacks are pulled. */
    record Here() implements PlacementDecision {}

    record At(NodeId node) implements PlacementDecision {}
}
