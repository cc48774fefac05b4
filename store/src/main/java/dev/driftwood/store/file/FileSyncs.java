package dev.driftwood.store.file;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.FatalError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** Makes a blob store's files durable, through one {@link SyncByteLimiter}. Thread-safe. */
final class FileSyncs {
    /** A growing file is synced this often, so that dirty pages stay few and the last sync is short. */
    private static final long SYNC_EVERY_BYTES = 8 << 20;

    /** After this a short file would be too late for its client. A long one is worth waiting for. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    private final SyncByteLimiter window;
    private final boolean isBackground;

    FileSyncs() {
        this(new SyncByteLimiter(System::nanoTime), false);
    }

    private FileSyncs(SyncByteLimiter window, boolean isBackground) {
        this.window = window;
        this.isBackground = isBackground;
    }

    /** For repairs, which yield to uploads, and wait for as long as that takes. */
    FileSyncs inBackground() {
        return new FileSyncs(window, true);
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
    private static void syncRange(Path path, long position, long length) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ, WRITE);
                Arena arena = Arena.ofConfined()) {
            if (position + length <= channel.size()) {
                channel.map(FileChannel.MapMode.READ_WRITE, position, length, arena)
                        .force();
            }
        } catch (UncheckedIOException failure) {
            throw FatalError.stop("could not sync " + path, failure);
        }
    }

    /** After a failed sync the kernel may have dropped the dirty pages and would report success the next time. */
    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            try {
                channel.force(true);
            } catch (ClosedChannelException interrupted) {
                throw interrupted;
            } catch (IOException failure) {
                throw FatalError.stop("could not sync " + path, failure);
            }
        }
    }
}
