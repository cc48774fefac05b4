package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;

import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * A file in {@link ChecksummedBlobFormat} as the disk has it now, for repair and scrubbing. Its reads share nothing with other
 * readers, leave nothing in the {@link BufferPool}, and wait for as long as the disk takes. For one thread at a time.
 */
public final class UncachedFile {
    private final Path path;
    private final StoredFile file;
    private final FrameLoader loader;
    private final LongSupplier since;
    private final StoredChecksumReader sums;

    private interface FrameVisitor {
        void see(Frame frame) throws IOException;
    }

    UncachedFile(Path path, StoredFile file, FrameLoader loader, LongSupplier since) {
        this.path = path;
        this.file = file;
        this.loader = loader;
        this.since = since;
        this.sums = new StoredChecksumReader(file.getSize());
    }

    /** Fills {@code into} with checked content from {@code offset} on. After a failure its position has not moved. */
    public void read(long offset, ByteBuffer into) throws IOException {
        ByteBuffer rest = into.duplicate();
        visit(
                offset,
                into.remaining(),
                frame -> frame.copyChecked(Math.max(offset, frame.offset), rest, file.getTicket()));
        into.position(into.limit());
    }

    /** Appends the whole file, checked, to an empty draft. */
    void copyTo(PartialFile draft) throws IOException {
        var copied = new BlockChecksums(file.getTicket());
        ByteBuffer part = ByteBuffer.allocate(Frame.BYTES);
        for (long at = 0; at < file.getSize(); at = copied.size()) {
            read(at, part.clear().limit((int) Math.min(Frame.BYTES, file.getSize() - at)));
            copied.add(part.flip());
            draft.append(part);
            draft.syncIfDue(at, part.remaining());
        }
        draft.append(copied.trailer());
    }

    /** See {@link DiskScheduler#requestBytes}. */
    int requestBytes() {
        return loader.disk().requestBytes();
    }

    /** Checks every block that the range touches. */
    public void verify(long offset, long length) throws IOException {
        int damaged = damagedBlocks(offset, length).nextSetBit(0);
        if (damaged >= 0) {
            throw new DamagedFileException(path, "block " + (offset / BLOCK_BYTES + damaged) + " fails its checksum");
        }
    }

    /**
     * The blocks of the range that fail their checksums or are cut off, counted from the one at which it begins.
     *
     * @throws UnreadableSectorException if that cannot be told of some block
     */
    BitSet damagedBlocks(long offset, long length) throws IOException {
        BitSet damaged = ChecksummedBlobFormat.allBlocksOf(offset % BLOCK_BYTES + length);
        try {
            visit(offset, length, frame -> {
                checkWasRead(frame);
                for (long block = frame.offset; block < frame.end(); block += BLOCK_BYTES) {
                    damaged.set(
                            (int) (block / BLOCK_BYTES - offset / BLOCK_BYTES),
                            !frame.isSound(block, file.getTicket()));
                }
            });
        } catch (UnreadableSectorException unknown) {
            throw unknown;
        } catch (DamagedFileException _) {
            // The file is too short for the rest.
        }
        return damaged;
    }

    /** Fills {@code into} with a block as it lies on the disk, unchecked, and returns the sum that is stored for it. */
    public int readDamagedBlock(long offset, ByteBuffer into) throws IOException {
        var sum = new AtomicInteger();
        visit(offset, into.remaining(), frame -> {
            checkWasRead(frame);
            into.slice().put(frame.content());
            sum.set(frame.storedSum(offset));
        });
        return sum.get();
    }

    /** Checks what {@link #verify} does not: that the file ends where it should, in a format that this node knows. */
    public void verifyFooter() throws IOException {
        long position = ChecksummedBlobFormat.lengthOnDisk(file.getSize()) - Long.BYTES;
        ByteBuffer rest = DiskWriters.runOn(
                read -> loader.disk().submit(since.getAsLong(), position, BLOCK_BYTES, read),
                () -> {
                    try (var direct = new DirectFile(path)) {
                        return direct.read(position, Long.BYTES + 1);
                    }
                },
                loader.patience(),
                _ -> {});
        if (rest.remaining() != Long.BYTES || rest.getLong() != ChecksummedBlobFormat.FOOTER) {
            throw new DamagedFileException(path, "its footer is wrong, or of an unknown version");
        }
    }

    private static void checkWasRead(Frame frame) throws UnreadableSectorException {
        if (!frame.unreadable.isEmpty()) {
            throw new UnreadableSectorException(frame.source);
        }
    }

    /** Shows the whole blocks that the range touches, in order. */
    private void visit(long offset, long length, FrameVisitor visitor) throws IOException {
        Objects.checkFromIndexSize(offset, length, file.getSize());
        long end = Math.min(file.getSize(), ChecksummedBlobFormat.blocks(offset + length) * BLOCK_BYTES);
        for (long at = offset - offset % BLOCK_BYTES; at < end; ) {
            List<Frame> run = new ArrayList<>();
            for (long stop = Math.min(end, at + loader.disk().requestBytes());
                    at < stop;
                    at = run.getLast().end()) {
                run.add(new Frame(path, at, (int) Math.min(Frame.BYTES, stop - at)));
                run.getLast().pins = 1;
            }
            loader.submitAsOne(run, sums, since.getAsLong());
            try {
                for (Frame frame : run) {
                    frame.awaitLoaded(loader.patience());
                    visitor.see(frame);
                }
            } finally {
                run.forEach(frame -> loader.pool().unpin(frame, false));
            }
        }
    }
}
