package dev.driftwood.continuation.run;

import dev.driftwood.continuation.GuestThread;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.wasm.engine.Guest;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU time of the guest on one thread, and stops it when that runs out or it is cancelled. One background
 * thread patrols all of them. The lock ensures that a stop meant for one run never reaches the sandbox's next.
 */
final class CpuTimeWatchdog {
    private static final Duration PATROL_INTERVAL = Duration.ofMillis(100);
    private static final Set<CpuTimeWatchdog> ALL = ConcurrentHashMap.newKeySet();
    private static final ThreadLocal<CpuTimeWatchdog> OF_THREAD = ThreadLocal.withInitial(() -> {
        var watchdog = new CpuTimeWatchdog();
        ALL.add(watchdog);
        return watchdog;
    });

    /** A guest that is near its limit is looked at when that could be reached, but not more often than this. */
    private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(5);

    private static final Thread PATROL =
            Thread.ofPlatform().name("guest-watchdog").daemon().start(CpuTimeWatchdog::patrol);

    private record Watch(Guest guest, RunSupervisor supervisor, CpuStopwatch cpu, long allowedNanos) {}

    private final Thread thread = Thread.currentThread();
    private @Nullable Watch watch;

    static void requireGuestThread() {
        if (!(Thread.currentThread() instanceof GuestThread)) {
            throw new IllegalStateException("guest code runs only on a GuestThread, not on " + Thread.currentThread());
        }
    }

    static CpuTimeWatchdog ofThisThread() {
        return OF_THREAD.get();
    }

    synchronized void begin(Sandbox sandbox, RunSupervisor supervisor, long allowedNanos) {
        watch = new Watch(sandbox.guest(), supervisor, CpuStopwatch.start(sandbox.clock()), allowedNanos);
        if (allowedNanos < PATROL_INTERVAL.toNanos()) {
            LockSupport.unpark(PATROL);
        }
    }

    /** Returns the CPU time since {@link #begin}. */
    synchronized long end() {
        Watch ended = Objects.requireNonNull(watch);
        watch = null;
        ended.guest.setStopped(false);
        return ended.cpu.usedNanos();
    }

    /** Returns how long the guest can go unwatched. */
    private synchronized long check() {
        if (watch == null) {
            return Long.MAX_VALUE;
        }
        long leftNanos = watch.allowedNanos - watch.cpu.usedNanos();
        if (leftNanos < 0 || watch.supervisor.isCancelled()) {
            watch.guest.setStopped(true);
        }
        return leftNanos;
    }

    private static void patrol() {
        while (true) {
            ALL.removeIf(watchdog -> !watchdog.thread.isAlive());
            long nanos = PATROL_INTERVAL.toNanos();
            for (CpuTimeWatchdog watchdog : ALL) {
                nanos = Math.min(nanos, watchdog.check());
            }
            LockSupport.parkNanos(Math.max(nanos, SHORTEST_INTERVAL.toNanos()));
        }
    }
}
