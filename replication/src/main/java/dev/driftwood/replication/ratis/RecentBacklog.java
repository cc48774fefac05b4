package dev.driftwood.replication.ratis;

import dev.driftwood.base.DecayingMean;
import dev.driftwood.base.MonotonicClock;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** How long functions have lately waited for this node's cores. Each reading also takes a sample. Thread-safe. */
public final class RecentBacklog implements Supplier<Duration> {
    /** A queue of a few functions empties and fills several times in this. */
    private static final Duration HALF_LIFE = Duration.ofMillis(500);

    /** So that one burst does not make a quiet node look busy. */
    private static final int PRIOR_SAMPLES = 8;

    private final Supplier<Optional<Duration>> backlog;
    private final MonotonicClock clock;
    private final DecayingMean mean;

    public RecentBacklog(Supplier<Optional<Duration>> backlog, MonotonicClock clock) {
        this.backlog = backlog;
        this.clock = clock;
        this.mean = new DecayingMean(HALF_LIFE, PRIOR_SAMPLES, clock.nanos());
    }

    @Override
    public Duration get() {
        Optional<Duration> sample = backlog.get();
        synchronized (mean) {
            long now = clock.nanos();
            sample.ifPresent(wait -> mean.add((double) wait.toNanos(), 1, now));
            return Duration.ofNanos((long) mean.valueAt(now));
        }
    }
}
