package dev.driftwood.invocation.simulation;

import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that the reference promises will count as one disk's witnesses. It is worked out from the faults alone, and never
 * from what the disk has chosen. A node that holds shards counts once it has been in touch, and until it has been away for long.
 */
final class WitnessExpectations {
    /** A call that was lost must time out, and then three rounds must pass, each perhaps with two slow syncs. */
    private static final Duration TIME_TO_COUNT = Duration.ofSeconds(6);

    /** A witness is left out 30 s after its last answer, which from one on standby may be some seconds before it went. */
    private static final Duration COUNTS_FOR = Duration.ofSeconds(24);

    private final Map<NodeId, Long> inTouchSince = new HashMap<>();
    private final Map<NodeId, Long> countsUntil = new HashMap<>();

    /** @param inTouch the holders that the disk can talk to now. There are none while it may not vote */
    void observe(Set<NodeId> holders, Set<NodeId> inTouch, long now) {
        countsUntil.keySet().retainAll(holders);
        inTouchSince.keySet().retainAll(inTouch);
        for (NodeId node : inTouch) {
            if (now - inTouchSince.computeIfAbsent(node, _ -> now) >= TIME_TO_COUNT.toNanos()) {
                countsUntil.put(node, now + COUNTS_FOR.toNanos());
            }
        }
    }

    boolean counts(NodeId node, long now) {
        return countsUntil.getOrDefault(node, 0L) > now;
    }
}
