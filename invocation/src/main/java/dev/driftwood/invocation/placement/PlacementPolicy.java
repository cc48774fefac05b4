package dev.driftwood.invocation.placement;

/** The rules that a node can place functions by. All but the first are for comparison. */
public enum PlacementPolicy {
    /** Whatever costs least: a holder, this node, or an idle node that pulls. */
    ADAPTIVE,
    /** Always the least busy holder. */
    SHIP,
    /** Never moves. */
    PULL,
    /** A holder of the first large object, which then pulls the rest. */
    ROUTE
}
