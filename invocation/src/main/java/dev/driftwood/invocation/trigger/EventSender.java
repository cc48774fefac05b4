package dev.driftwood.invocation.trigger;

import dev.driftwood.store.wire.Event;

/** How the {@link TriggerDispatcher} has a waiting event turned into an invocation. */
interface EventSender {
    enum Result {
        /** The event no longer waits under its serial. */
        TAKEN,
        /** This event cannot be sent now, but others may, as when a shard that it needs is down. */
        DEFERRED,
        /** Its invocation may have been accepted. If the event still waits, it is deferred. */
        UNKNOWN,
        /** No event of this trigger can be sent now, as when its function has been deleted. */
        STALLED
    }

    /** Whether this node takes one more of the trigger's invocations now, as background work. It never blocks. */
    boolean tryAdmit(long subscription);

    /** The most of its events that this node may send in a second, which is 0 while it is paused or unknown here. It never blocks. */
    default double rateOf(long subscription) {
        return Double.POSITIVE_INFINITY;
    }

    /** Blocks until the invocation has ended, or for a few seconds. */
    Result send(long subscription, Event event);
}
