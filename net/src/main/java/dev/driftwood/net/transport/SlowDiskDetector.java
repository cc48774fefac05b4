package dev.driftwood.net.transport;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether this node's disk is too slow to have commits wait for it. It goes by a small sync that the node makes about
 * once a second anyway, and that queues at the disk just as a log's does. Thread-safe, and never blocks.
 *
 * <p>A leader commits nothing before it has synced it, so one slow disk would hold up every group that its node leads,
 * although each has a quick majority. Like a {@linkplain SchedulingDelayMonitor swamped} node, it says so on every reply.
 */
public final class SlowDiskDetector {
    /** An invocation takes three commits, one after the other. */
    private static final long SLOW_NANOS = Duration.ofMillis(250).toNanos();

    private static final long BRISK_NANOS = SLOW_NANOS / 4;

    /** Any disk has a slow sync now and then. It takes two among the last few, or one of this length. */
    private static final long STALLED_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long RECENT_NANOS = Duration.ofSeconds(4).toNanos();

    /** Until the sync after the next. */
    private static final long VERDICT_NANOS = Duration.ofMillis(2500).toNanos();

    /** A disk that has been relieved of its duties looks well for that very reason. */
    private static final long CONVALESCENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final Duration HOPELESS_SYNC = Duration.ofSeconds(30);

    private static final Logger log = LoggerFactory.getLogger(SlowDiskDetector.class);

    private final LongSupplier nanoTime;
    private volatile boolean isSyncing;
    private volatile boolean wasRefused;
    private volatile long beganAt;
    private volatile long foundSlowAt;
    private volatile long lastSlowSyncAt;
    private volatile long lastSyncNanos;

    SlowDiskDetector(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        foundSlowAt = nanoTime.getAsLong() - CONVALESCENCE_NANOS;
        lastSlowSyncAt = foundSlowAt;
    }

    /** Runs that sync. Of several at once, only the latest counts before it has ended. */
    public void time(Runnable sync) {
        long began = nanoTime.getAsLong();
        beganAt = began;
        isSyncing = true;
        try {
            sync.run();
            wasRefused = false;
        } catch (UncheckedIOException e) {
            wasRefused = true;
            throw e;
        } finally {
            finish(began, nanoTime.getAsLong());
        }
    }

    /** For a stall that the sync cannot show, as of another disk that this node needs. */
    public void noteStall() {
        foundSlowAt = nanoTime.getAsLong();
    }

    public boolean isSlow() {
        long now = nanoTime.getAsLong();
        return (isSyncing && showsSlowness(beganAt, now)) || now - foundSlowAt < VERDICT_NANOS;
    }

    /** Whether it has refused that sync, or has all but stopped. */
    public boolean savesNothing() {
        return wasRefused || syncTime().compareTo(HOPELESS_SYNC) > 0;
    }

    /** Whether it is slow or has lately been. That is reason enough to give it no lead, but not to take one away. */
    public boolean hasBeenSlow() {
        return isSlow() || wasConvalescentAt(nanoTime.getAsLong());
    }

    /** Whether it is so far from slow that a slow one's work would not make it so. */
    public boolean isBrisk() {
        return !hasBeenSlow() && lastSyncNanos < BRISK_NANOS;
    }

    /** How long its last sync took, or its present one has taken if that is longer. */
    public Duration syncTime() {
        return Duration.ofNanos(Math.max(lastSyncNanos, isSyncing ? nanoTime.getAsLong() - beganAt : 0));
    }

    private void finish(long began, long now) {
        lastSyncNanos = now - began;
        if (showsSlowness(began, now)) {
            if (!wasConvalescentAt(began)) {
                log.warn(
                        "This node's disk took {} ms for a small sync, so it hands over its leads until it is well again",
                        Duration.ofNanos(lastSyncNanos).toMillis());
            }
            foundSlowAt = now;
        }
        if (lastSyncNanos >= SLOW_NANOS) {
            lastSlowSyncAt = now;
        }
        isSyncing = false;
    }

    private boolean wasConvalescentAt(long time) {
        return time - foundSlowAt < CONVALESCENCE_NANOS;
    }

    private boolean showsSlowness(long began, long now) {
        boolean isSecond = began - lastSlowSyncAt < RECENT_NANOS || wasConvalescentAt(began);
        return now - began >= (isSecond ? SLOW_NANOS : STALLED_NANOS);
    }
}
