package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Reads a file in {@link ChecksummedBlobFormat} through the {@link BufferPool}, and gives out no byte before its block has
 * passed its checksum. Readers of the same bytes share one read. The caller's thread never touches the disk, so it can give
 * up on one that has stalled. Thread-safe.
 */
public final class ChecksumVerifyingFile {
    /** This bounds what one wrong forecast can waste. A reader that needs more asks again as it goes on. */
    public static final long MAX_BYTES_AHEAD = 32 << 20;

    /** Beyond this, the disk's queue takes only what a reader is waiting for. */
    private static final long MAX_QUEUED_BYTES = 1 << 30;

    private final Path path;
    private final StoredFile file;
    private final FrameLoader loader;
    private final BufferPool pool;
    private final LongSupplier since;
    private final StoredChecksumReader sums;

    /** @param since when the work that needs a read began, which is its place in the disk's queue */
    ChecksumVerifyingFile(Path path, StoredFile file, FrameLoader loader, LongSupplier since) {
        this.path = path;
        this.file = file;
        this.loader = loader;
        this.pool = loader.pool();
        this.since = since;
        this.sums = new StoredChecksumReader(file.getSize());
    }

    /** Whether the range can be read without the disk. It makes no system call. */
    public boolean isInMemory(long offset, int length) {
        return pool.bytesMissing(path, offset, offset + length) == 0;
    }

    /** Keeps whatever part of the range is in memory or queued for one more reader. */
    public void expectReader(long offset, long length) {
        pool.expectReader(path, offset, offset + Math.min(length, MAX_BYTES_AHEAD));
    }

    /**
     * Queues whatever part of the range is neither in memory nor queued. So the queue's length tells the next reader how long
     * it would wait.
     *
     * @return false, having queued nothing, if the disk is too busy to deliver the range within {@code timeLeft}
     */
    public boolean prefetch(long offset, long length, Optional<Duration> timeLeft) {
        long end = Math.min(file.getSize(), offset + Math.min(length, MAX_BYTES_AHEAD));
        if (offset >= end || pool.covers(path, offset, end)) {
            return true;
        }
        synchronized (loader.disk()) {
            if (timeLeft.isPresent() && !loader.disk().admits(pool.bytesMissing(path, offset, end), timeLeft.get())) {
                return false;
            }
            pool.unpin(queue(offset, end), false);
            return true;
        }
    }

    /** Waits until the range has been loaded, and returns whether it is all in memory. One that would crowd the pool is not loaded. */
    public boolean load(long offset, int length, Supplier<Deadline> patience) throws IOException {
        if (length > mostBytesAhead()) {
            return false;
        }
        for (long at = offset; at < offset + length; ) {
            Frame frame = pinLoaded(at, offset + length, patience);
            pool.unpin(frame, false);
            at = frame.end();
        }
        return isInMemory(offset, length);
    }

    /** For a caller on another node, which has its own deadline. */
    public void read(long offset, ByteBuffer into) throws IOException {
        read(offset, into, 0, loader.patience());
    }

    /**
     * Fills {@code into} with the content from {@code offset} on. After a failure its position has not moved.
     *
     * @param expectedEnd if the disk is needed, everything up to here is prefetched
     * @param patience how long to wait for the disk. It is asked again when that has run out
     * @throws java.nio.file.NoSuchFileException if it is not here
     * @throws DiskTooSlowException if patience has run out
     */
    public void read(long offset, ByteBuffer into, long expectedEnd, Supplier<Deadline> patience) throws IOException {
        Objects.checkFromIndexSize(offset, into.remaining(), file.getSize());
        long end = offset + into.remaining();
        ByteBuffer rest = into.duplicate();
        for (long at = offset; at < end; at = end - rest.remaining()) {
            Frame frame = pinLoaded(at, Math.max(end, expectedEnd), patience);
            try {
                frame.copyChecked(at, rest, file.getTicket());
            } catch (DamagedFileException damage) {
                pool.evict(frame);
                throw damage;
            } finally {
                pool.unpin(frame, end >= frame.end());
            }
        }
        into.position(into.limit());
    }

    private Frame pinLoaded(long offset, long expectedEnd, Supplier<Deadline> patience) throws IOException {
        Frame found = pool.pin(path, offset);
        Frame frame = found != null ? found : queue(offset, expectedEnd);
        try {
            DiskScheduler.Read read = frame.read;
            if (read != null && !frame.loaded.isDone()) {
                frame.read = loader.disk().promote(read, since.getAsLong());
            }
            frame.awaitLoaded(patience);
            return frame;
        } catch (IOException | RuntimeException failure) {
            pool.unpin(frame, false);
            throw failure;
        }
    }

    /** Returns the first frame, pinned. */
    private Frame queue(long from, long to) {
        long ahead = loader.disk().bytesWaiting() < MAX_QUEUED_BYTES ? mostBytesAhead() : 1;
        List<Frame> added = new ArrayList<>();
        Frame first =
                pool.cover(path, file.getSize(), from, Math.min(Math.min(to, from + ahead), file.getSize()), added);
        loader.submit(added, sums, since.getAsLong());
        return first;
    }

    private long mostBytesAhead() {
        return Math.min(MAX_BYTES_AHEAD, pool.usableBytes() / 2);
    }

    /** The patience of work that no request waits for, or whose caller is on another node and has its own deadline. */
    static Deadline endless() {
        return Deadline.after(Duration.ofHours(1));
    }
}
