package dev.driftwood.net.transport;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.time.Duration;

/** Has a node take itself for swamped or starved. Nodes that share a process cannot really be so. */
public final class Lags {
    private static final Duration LAG = Duration.ofMillis(300);

    private Lags() {}

    public static void swamp(Transport node) throws ReflectiveOperationException {
        pin(node.lag(), false);
    }

    public static void starve(Transport node) throws ReflectiveOperationException {
        pin(node.lag(), true);
    }

    /** A reading from the future is not taken afresh. But one that is under way replaces it, so callers repeat this. */
    private static void pin(SchedulingDelayMonitor lag, boolean isStarved) throws ReflectiveOperationException {
        Field last = SchedulingDelayMonitor.class.getDeclaredField("last");
        Constructor<?> reading = last.getType().getDeclaredConstructors()[0];
        last.setAccessible(true);
        reading.setAccessible(true);
        long at = System.nanoTime() + Duration.ofHours(1).toNanos();
        last.set(lag, reading.newInstance(at, LAG, LAG.toNanos(), true, isStarved, at));
    }
}
