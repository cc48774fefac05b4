package dev.driftwood.gateway.route;

import dev.driftwood.base.MonotonicClock;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The time that one request has for all its waits for the cluster, from its authentication to its reply. Time in which its client keeps
 * this node waiting is not counted, and only the progress of a large transfer starts it again. It belongs to the request's thread.
 */
public final class RequestDeadline {
    /** A request of thousands of steps may outlast its time on a healthy cluster. It then fails only at a step that waits this long. */
    static final Duration LEAST_FOR_A_STEP = Duration.ofSeconds(1);

    private static final ScopedValue<RequestDeadline> CURRENT = ScopedValue.newInstance();

    private final LongSupplier ownNanos;
    private long beganAt;

    /** @param clientsClock in nanoseconds. It runs only while the client keeps this node waiting */
    public RequestDeadline(MonotonicClock clock, LongSupplier clientsClock) {
        ownNanos = () -> clock.nanos() - clientsClock.getAsLong();
        beganAt = ownNanos.getAsLong();
    }

    /** Every {@link Api#deadline} that the work draws on this thread is this one. */
    public <T> T govern(ScopedValue.CallableOp<T, IOException> work) throws IOException {
        return ScopedValue.where(CURRENT, this).call(work);
    }

    /** Work that no client waits for has the whole time for each step. */
    static Duration timeLeft() {
        if (!CURRENT.isBound()) {
            return Api.PATIENCE;
        }
        Duration left = Api.PATIENCE.minusNanos(CURRENT.get().ownNanos.getAsLong() - CURRENT.get().beganAt);
        return left.compareTo(LEAST_FOR_A_STEP) > 0 ? left : LEAST_FOR_A_STEP;
    }

    static void renew() {
        if (CURRENT.isBound()) {
            CURRENT.get().beganAt = CURRENT.get().ownNanos.getAsLong();
        }
    }
}
