package dev.driftwood.invocation.placement;

import java.time.Duration;

/** Is told of the queue that each {@link ExecutionLeg} of one attempt joins. This is the feedback that admission goes by. */
public interface QueueObserver {
    /**
     * @param delay how long the leg is expected to wait for other work: for a core, a disk or a link
     * @param leg what it is expected to read and compute
     */
    void joinedQueue(Duration delay, LegForecast leg);
}
