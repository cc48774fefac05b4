package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * An open file in {@link ChecksummedBlobFormat} that gives out no byte before its block has passed its checksum. For one thread
 * at a time.
 *
 * <p>It reads with system calls and never through a mapping: a checksum over a mapped file that is truncated, or whose
 * disk fails, kills the JVM.
 */
public final class ChecksumVerifyingFile implements AutoCloseable {
    /** Small enough that the bytes are still in the core's own cache when they are summed. */
    static final int STEP_BYTES = 256 << 10;

    static final int SUMS_PER_LOAD = 256;

    private static final int MAX_IDLE_SCRATCH_BUFFERS = 32;
    private static final BlockingQueue<ByteBuffer> SCRATCH = new ArrayBlockingQueue<>(MAX_IDLE_SCRATCH_BUFFERS);

    private final Path path;
    private final StoredFile file;
    private final FileChannel channel;
    private final Prefetcher prefetcher;
    private final LongSupplier since;
    private final CRC32C crc = new CRC32C();
    private final ByteBuffer sums = ByteBuffer.allocate(SUMS_PER_LOAD * Integer.BYTES);
    private long firstLoadedSum = -1;

    /** The last read that was handed to the disk's queue. */
    private CompletableFuture<?> atTheDisk = CompletableFuture.completedFuture(null);

    /** Returns how many bytes it read. It may be repeated. */
    private interface Step {
        int run() throws IOException;
    }

    private static final class NotCached extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotCached() {
            super(null, null, false, false);
        }
    }

    /** @param since when the work that needs a read began, which is its place in the disk's queue */
    ChecksumVerifyingFile(Path path, StoredFile file, Prefetcher prefetcher, LongSupplier since) throws IOException {
        this.path = path;
        this.file = file;
        this.prefetcher = prefetcher;
        this.since = since;
        this.channel = FileChannel.open(path);
        PageCache.stopReadingAhead(channel);
    }

    /** Fills {@code into} with the content from {@code offset} on. After a failure its position has not moved. */
    public void read(long offset, ByteBuffer into) throws IOException {
        read(offset, into, 0, ChecksumVerifyingFile::endless);
    }

    /**
     * @param expectedEnd if the page cache is missed, everything up to here is prefetched
     * @param patience how long to wait for the disk. It is asked again when that has run out
     * @throws DiskTooSlowException after which this file may only be closed
     */
    public void read(long offset, ByteBuffer into, long expectedEnd, Supplier<Deadline> patience) throws IOException {
        int length = into.remaining();
        Objects.checkFromIndexSize(offset, length, file.getSize());
        for (int done = 0; done < length; ) {
            long at = offset + done;
            ByteBuffer room = into.slice(into.position() + done, Math.min(length - done, STEP_BYTES));
            var lent = new LentBuffer(room);
            try {
                done += sparingTheCarrier(at, room.capacity(), expectedEnd, patience, () -> lent.readStep(at));
            } finally {
                lent.takeBack();
            }
        }
        into.position(into.limit());
    }

    /** Checks every block that the range touches. */
    public void verify(long offset, long length) throws IOException {
        Objects.checkFromIndexSize(offset, length, file.getSize());
        long end = Math.min(file.getSize(), ChecksummedBlobFormat.blocks(offset + length) * BLOCK_BYTES);
        long first = offset - offset % BLOCK_BYTES;
        for (long at = first; at < end; at += STEP_BYTES) {
            long from = at;
            int step = (int) Math.min(STEP_BYTES, end - from);
            sparingTheCarrier(from, step, 0, ChecksumVerifyingFile::endless, () -> verifyStep(from, step));
        }
    }

    /** The blocks of the range that fail their checksums or are cut off, counted from the one at which it begins. */
    BitSet damagedBlocks(long offset, long length) throws IOException {
        var damaged = new BitSet();
        for (long step = 0; step < length; step += STEP_BYTES) {
            long end = Math.min(length, step + STEP_BYTES);
            if (!isSound(offset + step, end - step)) {
                for (long at = step; at < end; at += BLOCK_BYTES) {
                    damaged.set((int) (at / BLOCK_BYTES), !isSound(offset + at, 1));
                }
            }
        }
        return damaged;
    }

    private boolean isSound(long offset, long length) throws IOException {
        try {
            verify(offset, length);
            return true;
        } catch (DamagedFileException _) {
            return false;
        }
    }

    /** Fills {@code into} with a block as it lies on the disk, unchecked, and returns the sum that is stored for it. */
    public int readDamagedBlock(long offset, ByteBuffer into) throws IOException {
        var sum = new AtomicInteger();
        sparingTheCarrier(offset, into.remaining(), 0, ChecksumVerifyingFile::endless, () -> {
            fill(into.slice(), offset);
            sum.set(storedSum(offset / BLOCK_BYTES));
            return into.remaining();
        });
        return sum.get();
    }

    private int verifyStep(long offset, int length) throws IOException {
        ByteBuffer scratch = borrowScratch();
        try {
            readBlocks(offset, scratch.slice(0, length));
            return length;
        } finally {
            returnScratch(scratch);
        }
    }

    /** Checks what {@link #verify} does not: that the file ends where it should, in a format that this node knows. */
    public void verifyFooter() throws IOException {
        long length = ChecksummedBlobFormat.lengthOnDisk(file.getSize());
        ByteBuffer footer = ByteBuffer.allocate(Long.BYTES);
        sparingTheCarrier(length, Long.BYTES, 0, ChecksumVerifyingFile::endless, () -> {
            fill(footer.clear(), length - Long.BYTES);
            return Long.BYTES;
        });
        if (footer.getLong(0) != ChecksummedBlobFormat.FOOTER || channel.size() != length) {
            throw new DamagedFileException(path, "its footer is wrong, or of an unknown version");
        }
    }

    /** Whether the range can be read without the disk. */
    public boolean isInPageCache(long offset, int length) throws IOException {
        return PageCache.holds(channel, offset, length);
    }

    /** Reads whole blocks straight into place if it can, else a part of one block. Returns how many bytes it read. */
    private int readStep(long offset, ByteBuffer into) throws IOException {
        int skip = (int) (offset % BLOCK_BYTES);
        int room = into.remaining();
        int whole = offset + room == file.getSize() ? room : room - room % BLOCK_BYTES;
        if (skip == 0 && whole > 0) {
            readBlocks(offset, into.limit(whole));
            return whole;
        }
        int blockLength = (int) Math.min(BLOCK_BYTES, file.getSize() - (offset - skip));
        int length = Math.min(room, blockLength - skip);
        ByteBuffer scratch = borrowScratch();
        try {
            readBlocks(offset - skip, scratch.slice(0, blockLength));
            into.put(0, scratch, skip, length);
        } finally {
            returnScratch(scratch);
        }
        return length;
    }

    private void readBlocks(long offset, ByteBuffer blocks) throws IOException {
        int length = blocks.limit();
        fill(blocks, offset);
        for (int at = 0; at < length; at += BLOCK_BYTES) {
            long block = (offset + at) / BLOCK_BYTES;
            crc.reset();
            crc.update(blocks.limit(Math.min(length, at + BLOCK_BYTES)).position(at));
            if (ChecksummedBlobFormat.sum(crc, file.getTicket(), block) != storedSum(block)) {
                throw new DamagedFileException(path, "block " + block + " fails its checksum");
            }
        }
    }

    private int storedSum(long block) throws IOException {
        long first = block - block % SUMS_PER_LOAD;
        if (first != firstLoadedSum) {
            firstLoadedSum = -1;
            int count = (int) Math.min(SUMS_PER_LOAD, ChecksummedBlobFormat.blocks(file.getSize()) - first);
            fill(sums.clear().limit(count * Integer.BYTES), file.getSize() + first * Integer.BYTES);
            firstLoadedSum = first;
        }
        return sums.getInt((int) (block - first) * Integer.BYTES);
    }

    /**
     * A virtual thread that waits for a disk keeps its carrier, and a small node has one or two, so a slow disk would stop
     * consensus too. A step that misses the page cache is therefore begun again by a platform thread. It holds no scratch
     * buffer meanwhile, since thousands may be waiting.
     */
    private int sparingTheCarrier(long offset, int length, long expectedEnd, Supplier<Deadline> patience, Step step)
            throws IOException {
        try {
            return step.run();
        } catch (NotCached _) {
            if (expectedEnd > offset + length) {
                var _ = prefetcher.start(
                        path, file.getSize(), offset, expectedEnd - offset, since.getAsLong(), Optional.empty());
            }
        }
        prefetcher.await(path, offset, since.getAsLong(), patience);
        prefetcher.await(path, offset + length - 1, since.getAsLong(), patience);
        try {
            return step.run();
        } catch (NotCached _) {
            return runAtTheDisk(offset, length, patience, step);
        }
    }

    private int runAtTheDisk(long offset, int length, Supplier<Deadline> patience, Step step) throws IOException {
        var result = new CompletableFuture<Integer>();
        atTheDisk = result;
        prefetcher.disk().submit(since.getAsLong(), offset / STEP_BYTES, Math.max(length, BLOCK_BYTES), () -> {
            try {
                result.complete(step.run());
            } catch (IOException | RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        DiskTooSlowException.unlessDone(result, patience);
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw e;
        }
    }

    /** Fills a buffer from its start. */
    private void fill(ByteBuffer buffer, long position) throws IOException {
        if (!Thread.currentThread().isVirtual()) {
            fillRest(buffer, position);
        } else if (!prefetcher.disk().isIdle()) {
            // Even a read that does not wait would have the kernel fetch what is missing, ahead of the disk's queue.
            fillRestIfCached(buffer, position);
        } else if (buffer.isDirect()) {
            PageCache.read(channel, position, buffer);
            if (buffer.hasRemaining()) {
                fillRestIfCached(buffer, position);
            }
        } else {
            ByteBuffer scratch = borrowScratch();
            try {
                ByteBuffer direct = scratch.slice(0, buffer.remaining());
                fill(direct, position);
                buffer.put(direct.flip());
            } finally {
                returnScratch(scratch);
            }
        }
    }

    private void fillRestIfCached(ByteBuffer buffer, long position) throws IOException {
        boolean isCached = position + buffer.limit() <= channel.size()
                && isInPageCache(position + buffer.position(), buffer.remaining());
        if (!isCached) {
            throw new NotCached();
        }
        fillRest(buffer, position);
    }

    private void fillRest(ByteBuffer buffer, long position) throws IOException {
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
                throw new DamagedFileException(path, "it is too short");
            }
        }
    }

    /** The patience of work that no request waits for, or whose caller is on another node and has its own deadline. */
    private static Deadline endless() {
        return Deadline.after(Duration.ofHours(1));
    }

    static void returnScratch(ByteBuffer scratch) {
        SCRATCH.offer(scratch);
    }

    static ByteBuffer borrowScratch() {
        ByteBuffer idle = SCRATCH.poll();
        return idle != null ? idle : ByteBuffer.allocateDirect(STEP_BYTES);
    }

    /** A channel's closing waits for its reads, so one that was given up on closes it when it ends. */
    @Override
    public void close() throws IOException {
        if (atTheDisk.isDone()) {
            channel.close();
            return;
        }
        var _ = atTheDisk.whenComplete((_, _) -> {
            try {
                channel.close();
            } catch (IOException _) {
                // Nothing was written through it.
            }
        });
    }

    /** The caller's buffer. A read at the disk may outlast the caller's wait, and must then leave the buffer alone. */
    private final class LentBuffer {
        private final Thread caller = Thread.currentThread();
        private final ByteBuffer room;
        private volatile boolean isTakenBack;

        LentBuffer(ByteBuffer room) {
            this.room = room;
        }

        int readStep(long offset) throws IOException {
            if (Thread.currentThread().equals(caller)) {
                return ChecksumVerifyingFile.this.readStep(offset, room.clear());
            }
            ByteBuffer scratch = borrowScratch();
            try {
                int count = isTakenBack
                        ? 0
                        : ChecksumVerifyingFile.this.readStep(offset, scratch.slice(0, room.capacity()));
                synchronized (this) {
                    if (!isTakenBack) {
                        room.clear().put(0, scratch, 0, count);
                    }
                }
                return count;
            } finally {
                returnScratch(scratch);
            }
        }

        synchronized void takeBack() {
            isTakenBack = true;
        }
    }
}
