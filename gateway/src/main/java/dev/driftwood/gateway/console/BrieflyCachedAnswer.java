package dev.driftwood.gateway.console;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reuses a costly answer for a moment, so that the cluster's work does not grow with the number of people who watch it. */
final class BrieflyCachedAnswer<T> {
    private final Supplier<T> source;
    private final Supplier<Duration> life;
    private final LongSupplier nanoClock;
    private @Nullable T latest;
    private long takenAtNanos;

    BrieflyCachedAnswer(Supplier<T> source, Supplier<Duration> life, LongSupplier nanoClock) {
        this.source = source;
        this.life = life;
        this.nanoClock = nanoClock;
    }

    /** Those who arrive while one is being taken wait for it. */
    synchronized T get() {
        if (latest == null || nanoClock.getAsLong() - takenAtNanos >= life.get().toNanos()) {
            latest = source.get();
            takenAtNanos = nanoClock.getAsLong();
        }
        return latest;
    }
}
