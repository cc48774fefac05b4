package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.time.Duration;

/** Makes the writes that a reader can do without, such as those of cached copies, unless the disk is too slow. Thread-safe. */
final class SkippableCacheWrites {
    /** A disk that is merely busy can take a second to make a file. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Otherwise a reader would wait for a stalled disk once for every chunk. */
    private static final Duration REST_AFTER_LATE_WRITE = Duration.ofSeconds(15);

    private final DiskWriters writers;
    private volatile Deadline restUntil = Deadline.after(Duration.ZERO);

    SkippableCacheWrites(DiskWriters writers) {
        this.writers = writers;
    }

    /** @throws IOException after which the write may still be under way */
    <T> T run(DiskWriters.Write<T> write, DiskWriters.Undoing<T> ifLate) throws IOException {
        if (!restUntil.hasPassed()) {
            throw new IOException("the disk has just been too slow");
        }
        Deadline due = Deadline.after(PATIENCE);
        try {
            return writers.run(write, () -> due, ifLate);
        } catch (DiskTooSlowException late) {
            if (due.hasPassed()) {
                restUntil = Deadline.after(REST_AFTER_LATE_WRITE);
            }
            throw late;
        }
    }
}
