package dev.driftwood.invocation.host;

import dev.driftwood.base.Budget;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Slows down clients that resend as soon as a cold node has refused them. Thread-safe.
 *
 * <p>A refusal costs such a node milliseconds. When a whole cluster restarts, its clients pile up, and refusing them
 * would take the cores that the elections and the accepted invocations need. So a few refusals a second go out at once,
 * and the rest are held back.
 *
 * <p>The pile-up may outlast the cold. Its pace then holds until it has drained or the cores keep up, since they would otherwise get
 * all of its resends at once.
 */
public final class ResendThrottle {
    private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
    private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LONGEST_HOLD_NANOS = Duration.ofSeconds(2).toNanos();

    /** Twice what admission aims at, so the cores are full of something that it does not bound. */
    private static final Duration HARMFUL_LAG = Duration.ofMillis(24);

    private final BooleanSupplier isCold;
    private final Budget memory;
    private final LongSupplier nanoTime;
    private final Consumer<Duration> sleep;
    private long nextAt;

    public ResendThrottle(BooleanSupplier isCold, Budget memory, LongSupplier nanoTime, Consumer<Duration> sleep) {
        this.isCold = isCold;
        this.memory = memory;
        this.nanoTime = nanoTime;
        this.sleep = sleep;
        nextAt = nanoTime.getAsLong() - BURST_NANOS;
    }

    /** Returns when the refusal may be sent. That is at once if there is no room for the request's bytes to wait. */
    public void await(long bytes, Supplier<Duration> lag) {
        Duration hold = isCold.getAsBoolean() || isStillPiledUp(lag) ? takeTurn() : Duration.ZERO;
        if (hold.isPositive()) {
            memory.tryTake(bytes).ifPresent(room -> {
                try (room) {
                    sleep.accept(hold);
                }
            });
        }
    }

    private synchronized boolean isStillPiledUp(Supplier<Duration> lag) {
        return nextAt - nanoTime.getAsLong() > -BURST_NANOS && lag.get().compareTo(HARMFUL_LAG) >= 0;
    }

    private synchronized Duration takeTurn() {
        long now = nanoTime.getAsLong();
        long hold = Math.clamp(nextAt - now, -BURST_NANOS, LONGEST_HOLD_NANOS);
        nextAt = now + hold + INTERVAL_NANOS;
        return Duration.ofNanos(hold);
    }
}
