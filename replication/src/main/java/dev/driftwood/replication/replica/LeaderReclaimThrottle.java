package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.SchedulingDelayMonitor;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * When a node takes back the leads that the map means it to have: one at a time, and only while it keeps up. A node that
 * has just restarted is cold and still catching up. If it took them all at once, its shards would stall. Even one
 * hand-over between cold nodes can leave a shard without a leader for seconds, so a cold node takes none. Thread-safe.
 */
public final class LeaderReclaimThrottle {
    private static final Duration KEPT_UP_FOR = Duration.ofSeconds(2);

    /** Long enough for the last lead to show in the lag. */
    private static final Duration BETWEEN_LEADS = Duration.ofMillis(500);

    private final SchedulingDelayMonitor schedulingDelayMonitor;
    private final BooleanSupplier isCold;
    private Deadline nextLead = Deadline.after(Duration.ZERO);

    public LeaderReclaimThrottle(SchedulingDelayMonitor schedulingDelayMonitor, BooleanSupplier isCold) {
        this.schedulingDelayMonitor = schedulingDelayMonitor;
        this.isCold = isCold;
    }

    /** A node that is cold or falling behind must not be handed the leads of one that fell a moment sooner. */
    boolean keepsUp() {
        return !isCold.getAsBoolean() && schedulingDelayMonitor.keptUpFor().compareTo(KEPT_UP_FOR) >= 0;
    }

    synchronized boolean takesAnother() {
        if (!nextLead.hasPassed() || !keepsUp()) {
            return false;
        }
        nextLead = Deadline.after(BETWEEN_LEADS);
        return true;
    }
}
