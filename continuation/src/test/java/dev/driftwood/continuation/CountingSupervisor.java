package dev.driftwood.continuation;

import java.util.concurrent.atomic.AtomicLong;

/** A budget of a fixed size, which remembers what has been taken from it. */
public final class CountingSupervisor implements RunSupervisor {
    private final long capacity;
    private final AtomicLong held = new AtomicLong();

    public CountingSupervisor(long capacity) {
        this.capacity = capacity;
    }

    public long held() {
        return held.get();
    }

    @Override
    public boolean tryReserve(long bytes) {
        return held.getAndUpdate(now -> now + bytes <= capacity ? now + bytes : now) + bytes <= capacity;
    }

    @Override
    public void release(long bytes) {
        if (held.addAndGet(-bytes) < 0) {
            throw new AssertionError("more was released than was reserved");
        }
    }

    @Override
    public boolean isCancelled() {
        return false;
    }
}
