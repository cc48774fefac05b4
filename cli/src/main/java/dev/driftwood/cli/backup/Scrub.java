package dev.driftwood.cli.backup;

import java.util.concurrent.atomic.AtomicLong;

/** Chooses the old files that a backup reads again: so many bytes of the first that it meets, and of the rest a share that rotates. Thread-safe. */
final class Scrub {
    /** A small place is read whole by every run. */
    static final long USUAL_BYTES = 1L << 30;

    /** So many backups in a row read every file. */
    static final int ROUNDS = 8;

    /** Opening a file costs about as much as reading so many bytes. */
    private static final long LEAST_COST = 64 << 10;

    private final long round;
    private final AtomicLong bytesLeft;

    Scrub(long round, long bytes) {
        this.round = round;
        this.bytesLeft = new AtomicLong(bytes);
    }

    boolean isDue(SavedFile file) {
        return Math.floorMod(file.name().hashCode() - round, ROUNDS) == 0
                || bytesLeft.addAndGet(-Math.max(file.size(), LEAST_COST)) >= 0;
    }
}
