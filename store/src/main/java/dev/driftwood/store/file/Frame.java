package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive blocks of one file, with their sums, in a {@link BufferPool} or on their way there. Whoever has it pinned may
 * read it once it has loaded.
 */
final class Frame {
    static final int BYTES = 256 << 10;

    /** Where its file is looked for first, which names it in the pool. */
    final Path path;

    final long offset;
    final int length;

    /** Gives the stored sum of each block, or fails with an {@code IOException}. */
    final CompletableFuture<int[]> loaded = new CompletableFuture<>();

    /** The request that it is a part of, while that is in the disk's queue. */
    volatile DiskScheduler.@Nullable Read read;

    /** Where its file was found. */
    volatile Path source;

    /** The blocks that the disk did not give, counted from its first. It changes only before it has loaded. */
    final BitSet unreadable = new BitSet();

    // The pool's lock guards the rest.
    int pins;

    /** How many readers have yet to pass it, by their forecasts. It is loaded for the first. */
    int expectedReaders = 1;

    boolean wasPassed;
    int slot = FrameMemory.NO_SLOT;
    MemorySegment memory = MemorySegment.NULL;
    long unreadSinceNanos;

    Frame(Path path, long offset, int length) {
        this.path = path;
        this.source = path;
        this.offset = offset;
        this.length = length;
    }

    long end() {
        return offset + length;
    }

    /** Only what was read from this file. The rest of the slot holds whatever was there before. */
    ByteBuffer content() {
        return memory.asSlice(0, length).asByteBuffer();
    }

    /** Of the block that begins at this offset in the file. */
    int storedSum(long block) {
        return loaded.resultNow()[(int) ((block - offset) / BLOCK_BYTES)];
    }

    void awaitLoaded(Supplier<Deadline> patience) throws IOException {
        DiskTooSlowException.unlessDone(loaded, patience);
        if (loaded.isCompletedExceptionally()) {
            throw (IOException) loaded.exceptionNow();
        }
    }

    /** Checks the block that begins at this offset in the file. */
    boolean isSound(long block, Ticket ticket) {
        return isSound(block, ticket, content(), new CRC32C());
    }

    /**
     * Copies from this offset in the file, until the frame ends or {@code into} is full. Each block is copied right after its
     * check, while it is in the core's first cache, so the two together read memory once.
     */
    void copyChecked(long from, ByteBuffer into, Ticket ticket) throws DamagedFileException {
        ByteBuffer content = content();
        var crc = new CRC32C();
        for (long block = from - from % BLOCK_BYTES; block < end() && into.hasRemaining(); block += BLOCK_BYTES) {
            if (!isSound(block, ticket, content, crc)) {
                throw new DamagedFileException(
                        source,
                        "block " + block / BLOCK_BYTES + (wasRead(block) ? " fails its checksum" : " cannot be read"));
            }
            int start = (int) (Math.max(from, block) - offset);
            into.put(content.position(start).limit(start + Math.min(content.remaining(), into.remaining())));
        }
    }

    private boolean wasRead(long block) {
        return !unreadable.get((int) ((block - offset) / BLOCK_BYTES));
    }

    /** Leaves the limit of {@code content} at the block's end. */
    private boolean isSound(long block, Ticket ticket, ByteBuffer content, CRC32C crc) {
        int start = (int) (block - offset);
        crc.reset();
        crc.update(content.limit(Math.min(length, start + BLOCK_BYTES)).position(start));
        return wasRead(block) && ChecksummedBlobFormat.sum(crc, ticket, block / BLOCK_BYTES) == storedSum(block);
    }
}
