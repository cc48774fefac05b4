package dev.driftwood.store.file;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Makes one disk's files durable, through one {@link SyncByteLimiter}. Thread-safe. */
final class FileSyncs {
    /** A growing file is synced this often, so that dirty pages stay few and the last sync is short. */
    private static final long SYNC_EVERY_BYTES = 8 << 20;

    /** After this a short file would be too late for its client. A long one is worth waiting for. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    private final SyncByteLimiter window;
    private final boolean isBackground;
    private final Consumer<IOException> onFailure;
    private final AtomicBoolean hasFailed;

    /** @param onFailure must see to it that the disk is not used again until it has been opened anew */
    FileSyncs(Consumer<IOException> onFailure) {
        this(new SyncByteLimiter(System::nanoTime), false, onFailure, new AtomicBoolean());
    }

    private FileSyncs(
            SyncByteLimiter window, boolean isBackground, Consumer<IOException> onFailure, AtomicBoolean hasFailed) {
        this.onFailure = onFailure;
        this.hasFailed = hasFailed;
        this.window = window;
        this.isBackground = isBackground;
    }

    /** For repairs, which yield to uploads, and wait for as long as that takes. */
    FileSyncs inBackground() {
        return new FileSyncs(window, true, onFailure, hasFailed);
    }

    long stepsEnded() {
        return window.stepsEnded();
    }

    /** Call with each range that was written. */
    void syncIfDue(Path path, long position, int length) throws IOException {
        long end = position + length;
        if (end / SYNC_EVERY_BYTES > position / SYNC_EVERY_BYTES) {
            syncInSteps(path, position / SYNC_EVERY_BYTES * SYNC_EVERY_BYTES, end, Optional.empty());
        }
    }

    /** @throws DiskTooSlowException if the file is short, and the disk has too much else to write */
    void syncFinished(Path path) throws IOException {
        long size = Files.size(path);
        long lastDue = Math.max(0, size - 1) / SYNC_EVERY_BYTES * SYNC_EVERY_BYTES;
        syncInSteps(
                path,
                lastDue,
                Math.max(1, size),
                lastDue == 0 && !isBackground ? Optional.of(Deadline.after(LONGEST_WAIT)) : Optional.empty());
    }

    /** Only the last step is needed for safety. It syncs all of the file, whatever the others have done. */
    private void syncInSteps(Path path, long from, long to, Optional<Deadline> beginBy) throws IOException {
        window.sync(from, to, isBackground, beginBy, (position, length) -> {
            if (position + length < to) {
                syncRange(path, position, length);
            } else {
                sync(path);
            }
        });
    }

    /** Java can sync a part of a file only through a mapping. */
    private void syncRange(Path path, long position, long length) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ, WRITE);
                Arena arena = Arena.ofConfined()) {
            if (position + length <= channel.size()) {
                channel.map(FileChannel.MapMode.READ_WRITE, position, length, arena)
                        .force();
            }
        } catch (UncheckedIOException failure) {
            throw failed(path, failure);
        }
    }

    /** After a failed sync the kernel may have dropped the dirty pages and would report success the next time. */
    void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            try {
                channel.force(true);
            } catch (ClosedChannelException interrupted) {
                throw interrupted;
            } catch (IOException failure) {
                throw failed(path, failure);
            }
        }
        if (hasFailed.get()) {
            throw new IOException("an earlier sync has failed on the disk of " + path);
        }
    }

    private IOException failed(Path path, Exception cause) {
        var failure = new IOException("could not sync " + path, cause);
        hasFailed.set(true);
        onFailure.accept(failure);
        return failure;
    }
}
