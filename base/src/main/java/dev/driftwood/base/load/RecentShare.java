package dev.driftwood.base.load;

import dev.driftwood.base.DecayingCount;
import java.time.Duration;

/** The share of recent calls, by weight, of which something was true. */
final class RecentShare {
    static final Duration MEMORY = Duration.ofMillis(500);

    private final double prior;
    private final DecayingCount part;
    private final DecayingCount whole;

    /** @param prior is added to the whole, so that a few calls prove little and old ones nothing */
    RecentShare(Duration memory, double prior, long now) {
        this.prior = prior;
        part = new DecayingCount(memory, now);
        whole = new DecayingCount(memory, now);
    }

    void add(boolean isPart, double weight, long now) {
        part.add(isPart ? weight : 0, now);
        whole.add(weight, now);
    }

    double at(long now) {
        return part.at(now) / (whole.at(now) + prior);
    }
}
