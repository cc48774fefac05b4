package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksumVerifyingFile.STEP_BYTES;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads ahead into the page cache, in place of the kernel, whose reading ahead would pass by the {@link DiskScheduler}.
 * All that a reader is expected to need joins the disk's queue at once, so the queue's length tells the next reader how
 * long it would wait. Readers of the same bytes share one read. Thread-safe.
 */
final class Prefetcher {
    /** This bounds what one wrong forecast can waste. A reader that needs more asks again as it goes on. */
    private static final long MAX_BYTES_AHEAD = 32 << 20;

    private static final int MAX_QUEUED = 4096;

    /** The index of the step that reads them. */
    private static final long CHECKSUMS = -1;

    /** A file is prefetched in steps, and a step is known by where it is on a fixed grid. */
    private record Step(Path path, long index) {}

    private record Range(long offset, int length) {}

    private record Queued(DiskScheduler.Read read, CompletableFuture<Void> ended) {}

    private final DiskScheduler disk;
    private final Map<Step, Queued> queued = new ConcurrentHashMap<>();

    Prefetcher(DiskScheduler disk) {
        this.disk = disk;
    }

    DiskScheduler disk() {
        return disk;
    }

    /**
     * Queues whatever part of the range is neither cached nor queued, behind the range's checksums.
     *
     * @return false, having queued nothing, if the disk is too busy to deliver that part within {@code timeLeft}
     */
    boolean start(Path path, long size, long offset, long length, long since, Optional<Duration> timeLeft)
            throws IOException {
        long end = Math.min(size, offset + Math.min(length, MAX_BYTES_AHEAD));
        List<Range> missing = new ArrayList<>();
        Range sums = sumsOf(size, offset, end);
        boolean hasSums;
        long uncachedBytes = 0;
        try (FileChannel channel = FileChannel.open(path)) {
            if (channel.size() != ChecksummedBlobFormat.lengthOnDisk(size)) {
                throw new DamagedFileException(path, "it has the wrong length");
            }
            hasSums = PageCache.holds(channel, sums.offset(), sums.length());
            for (long at = offset; at < end; at += STEP_BYTES - at % STEP_BYTES) {
                var range = new Range(at, (int) Math.min(end - at, STEP_BYTES - at % STEP_BYTES));
                if (queued.containsKey(new Step(path, at / STEP_BYTES))) {
                    uncachedBytes += range.length();
                } else if (!PageCache.holds(channel, at, range.length())) {
                    uncachedBytes += range.length();
                    missing.add(range);
                }
            }
        }
        synchronized (this) {
            if (!missing.isEmpty() && timeLeft.isPresent() && !disk.admits(uncachedBytes, timeLeft.get())) {
                return false;
            }
            if (!hasSums) {
                enqueue(new Step(path, CHECKSUMS), sums, since);
            }
            missing.forEach(range -> enqueue(new Step(path, range.offset() / STEP_BYTES), range, since));
        }
        return true;
    }

    /** Waits for the prefetch of the step with this offset, and of the file's checksums, if those are under way. */
    void await(Path path, long offset, long since, Supplier<Deadline> patience) throws DiskTooSlowException {
        List<Queued> steps = Stream.of(CHECKSUMS, offset / STEP_BYTES)
                .map(index -> queued.computeIfPresent(
                        new Step(path, index), (_, step) -> new Queued(disk.promote(step.read(), since), step.ended())))
                .filter(Objects::nonNull)
                .toList();
        for (Queued step : steps) {
            DiskTooSlowException.unlessDone(step.ended(), patience);
        }
    }

    /** A reader loads checksums a whole group at a time. */
    private static Range sumsOf(long size, long offset, long end) {
        int group = ChecksumVerifyingFile.SUMS_PER_LOAD;
        long first = offset / ChecksummedBlobFormat.BLOCK_BYTES / group * group;
        long last = Math.min(
                ChecksummedBlobFormat.blocks(size), Math.ceilDiv(ChecksummedBlobFormat.blocks(end), group) * group);
        return new Range(size + first * Integer.BYTES, (int) (last - first) * Integer.BYTES);
    }

    private void enqueue(Step step, Range range, long since) {
        if (queued.size() >= MAX_QUEUED) {
            return;
        }
        var ended = new CompletableFuture<Void>();
        Runnable work = () -> {
            try {
                read(step.path(), range);
            } finally {
                queued.remove(step);
                ended.complete(null);
            }
        };
        queued.computeIfAbsent(step, _ -> new Queued(disk.submit(since, step.index(), range.length(), work), ended));
    }

    private static void read(Path path, Range range) {
        ByteBuffer scratch = ChecksumVerifyingFile.borrowScratch();
        try (FileChannel channel = FileChannel.open(path)) {
            PageCache.stopReadingAhead(channel);
            var _ = channel.read(scratch.slice(0, range.length()), range.offset());
        } catch (IOException _) {
            // Whoever needs these bytes will meet the same failure, and report it.
        } finally {
            ChecksumVerifyingFile.returnScratch(scratch);
        }
    }
}
