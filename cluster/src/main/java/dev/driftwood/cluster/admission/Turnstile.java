package dev.driftwood.cluster.admission;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The one way into a node for clients' work. It lets requests in no faster than the cluster gets through them, so that
 * the excess waits here, where it costs nothing, and not in the run queue, where it would slow every step of all the
 * work that has been accepted. Thread-safe.
 *
 * <p>The {@link Pace} follows the lag. Each {@link Flow} has a line, and lines share the pace fairly, so the heaviest
 * flow is the one that waits. A burst may build a long line, since that drains by itself. A line that overflows or
 * <em>stands</em> means overload: from then on lines are held short, and refusals come at once.
 */
public final class Turnstile {
    private static final Duration STEP = Duration.ofMillis(5);

    private final Supplier<Duration> lag;
    private final LongSupplier nanoTime;
    private final Lines lines;
    private boolean isTurning;

    public Turnstile(int cores, Supplier<Duration> lag, LongSupplier nanoTime, MeterRegistry metrics) {
        this.lag = lag;
        this.nanoTime = nanoTime;
        lines = new Lines(cores, nanoTime.getAsLong());
        Gauge.builder("driftwood.lag", () -> (double) lag.get().toNanos() / 1e9)
                .description("How long messages wait for a thread, here or at the peers that this node calls")
                .baseUnit("seconds")
                .register(metrics);
    }

    /** Whether the request may go ahead. It may wait for a little over a second to learn that. */
    public boolean pass(Flow flow) {
        return join(flow).join();
    }

    /** For work that was accepted long ago. It goes ahead of every line, and never waits. */
    public synchronized boolean tryJump(Flow flow) {
        advance();
        return lines.tryJump(flow);
    }

    public Duration lag() {
        return lag.get();
    }

    private synchronized CompletableFuture<Boolean> join(Flow flow) {
        advance();
        CompletableFuture<Boolean> verdict = lines.join(flow);
        if (!verdict.isDone() && !isTurning) {
            isTurning = true;
            Thread.startVirtualThread(this::turn);
        }
        return verdict;
    }

    private void turn() {
        do {
            LockSupport.parkNanos(STEP.toNanos());
        } while (turnOnce());
    }

    private synchronized boolean turnOnce() {
        advance();
        isTurning = !lines.isEmpty();
        return isTurning;
    }

    private void advance() {
        lines.advance(lag.get(), nanoTime.getAsLong());
    }
}
