package dev.driftwood.store.file;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Finds files and rows on behalf of requests. That may need the disk, and a wait for a stalled one cannot be interrupted, so
 * it must not have their threads. Thread-safe.
 */
public final class DiskLookUps {
    /** Another holder can answer instead. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** The kernel is taken to remember for this long where a file is, so a busy one is opened without a change of threads. */
    private static final Duration KERNELS_MEMORY = Duration.ofSeconds(10);

    private static final int MOST_FILES = 1024;
    private static final int THREADS = 8;

    private static final Executor POOL = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("disk-look-up-", 0).daemon().factory());

    private record Search(CompletableFuture<Void> ended, Deadline due) {}

    private final Cache<Path, Search> searches = Caffeine.newBuilder()
            .maximumSize(MOST_FILES)
            .expireAfterWrite(KERNELS_MEMORY)
            .executor(Runnable::run)
            .build();

    /** @throws DiskTooSlowException or what the look-up throws */
    public static <T> T run(Supplier<T> lookUp) throws IOException {
        Deadline due = Deadline.after(PATIENCE);
        return DiskWriters.runOn(POOL, lookUp::get, () -> due, _ -> {});
    }

    /** Returns once the file can be opened, or found missing, without the disk. All who need it share one wait. */
    void awaitFound(Path path) throws DiskTooSlowException {
        Search search = searches.get(path, DiskLookUps::begin);
        DiskTooSlowException.unlessDone(search.ended(), search::due);
    }

    private static Search begin(Path path) {
        Deadline forgotten = Deadline.after(KERNELS_MEMORY);
        var search = new Search(new CompletableFuture<>(), Deadline.after(PATIENCE));
        POOL.execute(() -> {
            try {
                if (!forgotten.hasPassed()) {
                    FileChannel.open(path).close();
                }
            } catch (IOException _) {
                // Whoever opens it meets the same failure.
            } finally {
                search.ended().complete(null);
            }
        });
        return search;
    }
}
