package dev.driftwood.store.upkeep;

import dev.driftwood.store.peer.FileService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits how many chunks a node's repairs fetch at once, so that they take only what is idle. Whatever fills up first, be it a
 * rack's uplink, a sender's disk or the cores at either end, makes chunks take longer than the quickest did. The window grows
 * until that added delay reaches a target, and shrinks while it is above. So repair yields to all other traffic. Thread-safe.
 */
final class RepairFetchLimiter {
    static final int MOST_CHUNKS = 16;

    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(15).toNanos();

    /** A sender that takes this long has stalled, and must not hold up what others can give. */
    private static final long STALLED_NANOS = Duration.ofSeconds(1).toNanos();

    /** The path may have changed since. */
    private static final long QUICKEST_REMEMBERED_NANOS = Duration.ofMinutes(10).toNanos();

    private final LongSupplier nanoTime;
    private final List<Long> beginnings = new ArrayList<>();
    private double chunks = 1;
    private long quickestNanos;
    private long measuringSince;

    RepairFetchLimiter(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.measuringSince = nanoTime.getAsLong();
    }

    /** Waits for room, and returns what to give to {@link #end}. */
    synchronized long begin() throws InterruptedException {
        while (!hasRoom()) {
            TimeUnit.NANOSECONDS.timedWait(this, STALLED_NANOS);
        }
        beginnings.add(nanoTime.getAsLong());
        return beginnings.getLast();
    }

    synchronized boolean hasRoom() {
        long now = nanoTime.getAsLong();
        return beginnings.stream().filter(began -> now - began < STALLED_NANOS).count() < (long) chunks;
    }

    /** @param bytes how many came, if any */
    synchronized void end(long began, int bytes) {
        beginnings.remove(began);
        long now = nanoTime.getAsLong();
        if (now - measuringSince > QUICKEST_REMEMBERED_NANOS) {
            // It starts again from one chunk, or it would take its own queue for a part of the path.
            measuringSince = now;
            quickestNanos = 0;
            chunks = 1;
        } else if (bytes > 0) {
            if (bytes == FileService.CHUNK_BYTES && (quickestNanos == 0 || now - began < quickestNanos)) {
                quickestNanos = now - began;
            }
            boolean isLate = now - began - quickestNanos > TARGET_DELAY_NANOS;
            // In one round trip this halves the window, or adds one chunk to it.
            chunks = Math.clamp(chunks + (isLate ? -0.5 : 1 / chunks), 1, MOST_CHUNKS);
        }
        notifyAll();
    }
}
