package dev.driftwood.base.load;

import dev.driftwood.base.DecayingCount;
import java.time.Duration;

/** The share of the last half second's work of which something was true. */
final class RecentShare {
    private static final Duration MEMORY = Duration.ofMillis(500);

    /** Added to the whole, so that a few calls prove little and old ones nothing. */
    private static final double PRIOR_WORK = 0.005;

    private final DecayingCount part;
    private final DecayingCount whole;

    RecentShare(long now) {
        part = new DecayingCount(MEMORY, now);
        whole = new DecayingCount(MEMORY, now);
    }

    void add(boolean isPart, double work, long now) {
        part.add(isPart ? work : 0, now);
        whole.add(work, now);
    }

    double at(long now) {
        return part.at(now) / (whole.at(now) + PRIOR_WORK);
    }
}
