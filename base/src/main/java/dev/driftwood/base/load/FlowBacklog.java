package dev.driftwood.base.load;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The calls of one flow that have come in through this node and have not ended, and the pace at which they end. Not thread-safe.
 *
 * <p>By Little's law, a flow whose backlog is no more than what it finishes in some time also finishes a new call in about that time.
 * That needs no estimate of what a call costs.
 */
final class FlowBacklog {
    /** Each ending counts for less as it ages, with this mean life. */
    private static final Duration PACE_MEMORY = Duration.ofSeconds(2);

    /** The news of an ending can be lost. */
    private static final Duration LONGEST_COUNTED = Duration.ofSeconds(10);

    private final SequencedMap<Object, Long> addedAt = new LinkedHashMap<>();
    private double recentEndings;
    private long now;

    FlowBacklog(long now) {
        this.now = now;
    }

    void advance(long time) {
        recentEndings *= Math.exp((double) (now - time) / (double) PACE_MEMORY.toNanos());
        now = time;
        while (hasOneOlderThan(LONGEST_COUNTED)) {
            var _ = addedAt.pollFirstEntry();
        }
    }

    void add(Object call) {
        addedAt.put(call, now);
    }

    /** It may be repeated. A call that was refused, or that joined another, has not ended and earns its flow nothing. */
    void remove(Object call, boolean hasEnded) {
        if (addedAt.remove(call) != null && hasEnded) {
            recentEndings++;
        }
    }

    int size() {
        return addedAt.size();
    }

    int sizeAt(long time) {
        advance(time);
        return size();
    }

    double endingsIn(Duration time) {
        return recentEndings * (double) time.toNanos() / (double) PACE_MEMORY.toNanos();
    }

    boolean hasOneOlderThan(Duration age) {
        return !addedAt.isEmpty() && now - addedAt.firstEntry().getValue() >= age.toNanos();
    }
}
