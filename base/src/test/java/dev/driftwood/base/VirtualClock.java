package dev.driftwood.base;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** A clock that moves only when it is told to, or when somebody sleeps on it. */
public final class VirtualClock implements MonotonicClock {
    private final AtomicLong nanos;

    public VirtualClock(long nanos) {
        this.nanos = new AtomicLong(nanos);
    }

    @Override
    public long nanos() {
        return nanos.get();
    }

    @Override
    public void sleep(Duration time) {
        nanos.addAndGet(time.toNanos());
    }
}
