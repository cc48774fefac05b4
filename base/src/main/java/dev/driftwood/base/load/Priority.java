package dev.driftwood.base.load;

/**
 * The order in which work gets a scarce resource, most urgent first. Consensus comes before all of these, and is never
 * subject to admission. The order is by weight and not absolute, so that no class of work can shut another out for ever.
 */
public enum Priority {
    /** An answer is owed for it: further attempts at an invocation, and questions about its outcome. */
    ACCEPTED(8),

    /** A client waits for it, and may still be refused. */
    NEW(1),

    /** Nobody waits for it. */
    BACKGROUND(1.0 / 64);

    /** How much a flow gets, compared with a flow of new work that meets the same delay. */
    final double weight;

    Priority(double weight) {
        this.weight = weight;
    }
}
