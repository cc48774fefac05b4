package dev.driftwood.wasm.engine.aot;

import dev.driftwood.wasm.engine.StalledDiskException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Loads libraries, which have to be written out for that. A wait for a stalled disk cannot be interrupted, so each load has a
 * thread of its own, and its caller gives up on it in time. Thread-safe.
 */
final class LibraryLoader {
    /** For long code, which gets that much more time. */
    private static final int LEAST_BYTES_PER_SECOND = 8 << 20;

    /** Loads that were given up on, and have yet to end. No other is begun meanwhile, which bounds their threads. */
    private static final AtomicInteger OVERDUE = new AtomicInteger();

    private LibraryLoader() {}

    /** Throws {@link StalledDiskException} if it gives up. */
    static NativeLibrary load(MappedBytes code, Duration patience) throws IOException {
        if (OVERDUE.get() > 0) {
            throw new StalledDiskException();
        }
        CompletableFuture<NativeLibrary> loading = CompletableFuture.supplyAsync(
                () -> open(code), Thread.ofPlatform().name("library-loader").daemon()::start);
        long seconds = patience.toSeconds() + code.size() / LEAST_BYTES_PER_SECOND;
        var _ = loading.handle((_, _) -> true)
                .completeOnTimeout(false, seconds, TimeUnit.SECONDS)
                .join();
        if (!loading.isDone()) {
            OVERDUE.incrementAndGet();
            var _ = loading.thenAccept(NativeLibrary::close).whenComplete((_, _) -> OVERDUE.decrementAndGet());
            throw new StalledDiskException();
        }
        try {
            return loading.join();
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case UncheckedIOException failure -> throw failure.getCause();
                case RuntimeException failure -> throw failure;
                case null, default -> throw e;
            }
        }
    }

    private static NativeLibrary open(MappedBytes code) {
        try {
            return new NativeLibrary(code);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
