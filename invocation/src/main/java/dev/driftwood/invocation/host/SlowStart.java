package dev.driftwood.invocation.host;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Lets a node that has just started take load gradually. Until the JVM has compiled its code, a node is many times slower
 * than any of its forecasts says, so it would accept seconds of work before a queue showed. Thread-safe.
 *
 * <p>Its peers see a surcharge on its queue, which shrinks to nothing. Its own clients meet the slow start of admission.
 */
public final class SlowStart {
    private static final Duration LENGTH = Duration.ofSeconds(20);
    private static final Duration TIME_TO_WARM = Duration.ofMinutes(1);

    /** More than the queue at a busy peer, so that work comes here only when the others are overloaded. */
    private static final Duration FIRST_SURCHARGE = Duration.ofMillis(300);

    private final LongSupplier nanoTime;

    private volatile long beginsAt;

    /** A node that never becomes ready may still be of use as a gateway, so it begins by itself after a while. */
    public SlowStart(LongSupplier nanoTime) {

        this.nanoTime = nanoTime;
        beginsAt = nanoTime.getAsLong() + LENGTH.toNanos();
    }

    /** It does nothing if it has begun already. */
    public void begin() {
        if (progress() == 0) {
            beginsAt = nanoTime.getAsLong();
        }
    }

    public void skip() {
        beginsAt = nanoTime.getAsLong() - TIME_TO_WARM.toNanos();
    }

    /** Whether this node is still too slow for its own forecasts. That lasts longer than the surcharge does. */
    public boolean isCold() {
        return nanoTime.getAsLong() - beginsAt < TIME_TO_WARM.toNanos();
    }

    /** What this node adds to the wait for its cores when it tells of that. */
    public Duration surcharge() {
        return Duration.ofNanos((long) ((1 - progress()) * (double) FIRST_SURCHARGE.toNanos()));
    }

    /** Until then the node takes no calls of its own clients. */
    public boolean hasBegun() {
        return progress() > 0;
    }

    private double progress() {
        return Math.clamp((double) (nanoTime.getAsLong() - beginsAt) / (double) LENGTH.toNanos(), 0, 1);
    }
}
