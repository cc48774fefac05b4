package dev.driftwood.net.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One event loop's timer for all its connections that are owed an answer. Setting a timer for each call would wake a
 * thread twice for each, and nearly every call is answered long before it matters. Thread-safe.
 */
final class ReplyTimeoutTimer {
    static final Duration TICK = Duration.ofMillis(250);

    private final Set<ClientConnection> watched = ConcurrentHashMap.newKeySet();
    private final SchedulingDelayMonitor schedulingDelayMonitor;
    private long dueAt = System.nanoTime() + TICK.toNanos();

    ReplyTimeoutTimer(EventExecutor loop, SchedulingDelayMonitor schedulingDelayMonitor) {
        this.schedulingDelayMonitor = schedulingDelayMonitor;
        var _ = loop.scheduleWithFixedDelay(this::tick, TICK.toNanos(), TICK.toNanos(), NANOSECONDS);
    }

    /** Asks for the next tick only. */
    void watch(ClientConnection connection) {
        watched.add(connection);
    }

    private void tick() {
        schedulingDelayMonitor.tickedLate(Math.max(0, System.nanoTime() - dueAt));
        for (ClientConnection connection : watched.toArray(ClientConnection[]::new)) {
            watched.remove(connection);
            connection.tick();
        }
        dueAt = System.nanoTime() + TICK.toNanos();
    }
}
