package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Finds rows on behalf of requests. That may need the disk, and a wait for a stalled one cannot be interrupted, so
 * it must not have their threads.
 */
public final class DiskLookUps {
    /** Another holder can answer instead. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final int THREADS = 8;

    private static final Executor POOL = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("disk-look-up-", 0).daemon().factory());

    private DiskLookUps() {}

    /** @throws DiskTooSlowException or what the look-up throws */
    public static <T> T run(Supplier<T> lookUp) throws IOException {
        Deadline due = Deadline.after(PATIENCE);
        return DiskWriters.runOn(POOL, lookUp::get, () -> due, _ -> {});
    }
}
