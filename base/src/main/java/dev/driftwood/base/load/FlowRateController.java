package dev.driftwood.base.load;

import java.time.Duration;

/**
 * The control law: how much of a node's cores one flow may use, given the delays that the flow meets.
 *
 * <p>At a delay's target, the flows that want more divide as many cores as this node has, and their shares fall steeply beyond
 * it. So a queue settles near the target, where the shares add up to what the resource can do. Flows that ask for less than
 * the share are untouched, and those that ask for more get the same, which is max-min fairness. The law has no state, so
 * there is nothing to wind up or to unlearn, and gateways need not talk to each other.
 *
 * <pre>
 *   delay over its target   0.5    1    1.5     2       3
 *   share of the cores       16    1   0.20   0.06   0.012
 * </pre>
 */
final class FlowRateController {
    /** For the queues that a function joins: for a core, a disk or a link. */
    static final Duration QUEUEING_TARGET = Duration.ofMillis(250);

    /** For the wait of a message for a thread. A call has about ten such waits. */
    static final Duration SCHEDULING_TARGET = Duration.ofMillis(12);

    static final int STEEPNESS = 4;

    /**
     * On a crowded host, threads wait even if this node admits nothing. So a node always admits a few requests during
     * each such wait, which builds no queue.
     */
    private static final double TRICKLE = 0.25;

    private FlowRateController() {}

    /** @param sheddingFlows how many of this node's flows want more than their share */
    static double of(double queueingNanos, double schedulingNanos, int sheddingFlows) {
        double queueing = Math.max(1, queueingNanos) / (double) QUEUEING_TARGET.toNanos();
        double scheduling = Math.max(1, schedulingNanos) / (double) SCHEDULING_TARGET.toNanos();
        double cores = Math.min(
                Math.pow(queueing, -STEEPNESS), Math.max(Math.pow(scheduling, -STEEPNESS), TRICKLE / scheduling));
        return cores / Math.max(1, sheddingFlows);
    }
}
