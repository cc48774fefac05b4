package dev.driftwood.store.upkeep;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.store.StoreSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Watches for a shard without a majority, anywhere in the cluster. Work that waits for such a shard starts again when it returns,
 * and must then read the same versions as before, in whichever shards they are. So they are kept longer until that work has had its time.
 *
 * <p>Whatever this node has not watched, before its start or during a pause, counts as an outage. Thread-safe.
 */
final class RecentOutages implements PeriodicTask.Round {
    /** Twice the time in which waiting work ends, since a new leader of the map takes a while to find out who is absent. */
    private static final Duration TIME_TO_CATCH_UP = Duration.ofMinutes(1);

    private static final Duration LONGEST_INTERVAL = Duration.ofSeconds(10);
    private static final Duration LONGEST_GAP = LONGEST_INTERVAL.multipliedBy(2);

    private final BooleanSupplier mayBeUnderWay;
    private final Duration keepReplaced;
    private final LongSupplier nanoTime;
    private long lookedAt;
    private long troubledSince;
    private long calmSince;

    /** @param mayBeUnderWay it may wait for an answer */
    RecentOutages(BooleanSupplier mayBeUnderWay, Duration keepReplaced, LongSupplier nanoTime) {
        this.mayBeUnderWay = mayBeUnderWay;
        this.nanoTime = nanoTime;
        this.keepReplaced = keepReplaced;
        startOver();
    }

    /** For a node that has nothing to collect. Its wait for a cluster, or for a replica, was no outage. */
    synchronized void startOver() {
        lookedAt = nanoTime.getAsLong() - LONGEST_GAP.toNanos();
        troubledSince = nanoTime.getAsLong();
        calmSince = troubledSince;
    }

    static Duration intervalFor(StoreSettings settings) {
        return Collections.min(List.of(ShardClockTicker.periodFor(settings), LONGEST_INTERVAL));
    }

    @Override
    public void run() {
        note(mayBeUnderWay.getAsBoolean());
    }

    /** A brief outage adds no more than its own length where versions are kept only briefly. */
    synchronized boolean areOver() {
        long aftermath =
                Math.min(TIME_TO_CATCH_UP.toNanos(), Math.max(keepReplaced.toNanos(), calmSince - troubledSince));
        return isWatching() && lookedAt - calmSince >= aftermath;
    }

    private synchronized void note(boolean isOutage) {
        long now = nanoTime.getAsLong();
        if (isOutage || !isWatching()) {
            troubledSince = areOver() ? now : troubledSince;
            calmSince = now;
        }
        lookedAt = now;
    }

    private boolean isWatching() {
        return nanoTime.getAsLong() - lookedAt < LONGEST_GAP.toNanos();
    }
}
