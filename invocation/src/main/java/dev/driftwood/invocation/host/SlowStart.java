package dev.driftwood.invocation.host;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Lets a node that has just started take load gradually. Until the JVM has compiled its code, a node is many times slower
 * than any of its forecasts says, so it would accept seconds of work before a queue showed. Thread-safe.
 *
 * <p>Its own clients meet a limit on open calls, which is nil until the node has warmed up, then one for each core, and keeps doubling. Its peers see a
 * surcharge on its queue, which shrinks to nothing.
 */
public final class SlowStart {
    private static final Duration LENGTH = Duration.ofSeconds(20);
    private static final Duration TIME_TO_WARM = Duration.ofMinutes(1);
    private static final int DOUBLINGS = 8;

    /** More than the queue at a busy peer, so that work comes here only when the others are overloaded. */
    private static final Duration FIRST_SURCHARGE = Duration.ofMillis(300);

    private final int cores;
    private final LongSupplier nanoTime;
    private final AtomicInteger openCalls = new AtomicInteger();
    private volatile long beginsAt;

    /** A node that never becomes ready may still be of use as a gateway, so its limit begins to rise after a while. */
    public SlowStart(int cores, LongSupplier nanoTime) {
        this.cores = cores;
        this.nanoTime = nanoTime;
        beginsAt = nanoTime.getAsLong() + LENGTH.toNanos();
    }

    /** Begins to raise the limit, unless that has begun already. */
    public void begin() {
        if (progress() == 0) {
            beginsAt = nanoTime.getAsLong();
        }
    }

    public void skip() {
        beginsAt = nanoTime.getAsLong() - TIME_TO_WARM.toNanos();
    }

    /** Whether this node is still too slow for its own forecasts. That lasts longer than the limit does. */
    public boolean isCold() {
        return nanoTime.getAsLong() - beginsAt < TIME_TO_WARM.toNanos();
    }

    /** What this node adds to the wait for its cores when it tells of that. */
    public Duration surcharge() {
        return Duration.ofNanos((long) ((1 - progress()) * (double) FIRST_SURCHARGE.toNanos()));
    }

    /** If this returns true, call {@link #close} when the call has been answered. */
    public boolean tryOpen() {
        double progress = progress();
        double limit = progress == 0 ? 0 : cores * Math.pow(2, DOUBLINGS * progress);
        if (openCalls.incrementAndGet() <= limit || progress == 1) {
            return true;
        }
        close();
        return false;
    }

    public void close() {
        openCalls.decrementAndGet();
    }

    private double progress() {
        return Math.clamp((double) (nanoTime.getAsLong() - beginsAt) / (double) LENGTH.toNanos(), 0, 1);
    }
}
