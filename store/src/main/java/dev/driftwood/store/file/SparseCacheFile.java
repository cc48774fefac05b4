package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A disposable copy of a file, in {@link ChecksummedBlobFormat}, whose blocks arrive in any order and are never synced. A block
 * that has not arrived fails its checksum like any other wrong one. Thread-safe.
 */
public final class SparseCacheFile {
    private static final Logger log = LoggerFactory.getLogger(SparseCacheFile.class);

    /** The holders have the same bytes. */
    private static final Duration PATIENCE_WITH_THE_DISK = Duration.ofSeconds(1);

    private final Path path;
    private final StoredFile file;
    private final DiskSpace space;
    private final FrameLoader loader;
    private final SkippableCacheWrites writes;
    private final DiskWriters writers;

    SparseCacheFile(Path path, StoredFile file, Disk disk, FrameLoader loader) throws IOException {
        this.path = path;
        this.file = file;
        this.space = disk.space;
        this.loader = loader;
        this.writes = disk.copyWrites;
        this.writers = disk.writers;
        var _ = writes.run(this::create, Files::deleteIfExists);
    }

    private Path create() throws IOException {
        space.demand(file.getSize());
        try (FileChannel channel = FileChannel.open(path, CREATE_NEW, WRITE)) {
            ByteBuffer footer = ByteBuffer.allocate(Long.BYTES).putLong(0, ChecksummedBlobFormat.FOOTER);
            space.write(channel, footer, ChecksummedBlobFormat.lengthOnDisk(file.getSize()) - Long.BYTES);
        }
        return path;
    }

    /** Stores one frame of the file, and leaves the buffer's position where it is. A late write goes on, so the bytes must never change. */
    public void write(long offset, ByteBuffer blocks) throws IOException {
        ByteBuffer own = blocks.duplicate();
        int[] sums = writes.run(() -> store(offset, own), _ -> {});
        var frame = new Frame(path, offset, blocks.remaining());
        if (loader.pool().tryAllocate(frame)) {
            frame.content().put(blocks.duplicate());
            loader.pool().publish(frame, sums);
        }
    }

    /** Returns the sums of the blocks. */
    private int[] store(long offset, ByteBuffer blocks) throws IOException {
        int length = blocks.remaining();
        long first = offset / BLOCK_BYTES;
        ByteBuffer sums = ByteBuffer.allocate((int) ChecksummedBlobFormat.blocks(length) * Integer.BYTES);
        for (int at = 0; at < length; at += BLOCK_BYTES) {
            CRC32C crc = new CRC32C();
            crc.update(blocks.slice(blocks.position() + at, Math.min(BLOCK_BYTES, length - at)));
            sums.putInt(ChecksummedBlobFormat.sum(crc, file.getTicket(), first + at / BLOCK_BYTES));
        }
        try (FileChannel channel = FileChannel.open(path, WRITE)) {
            space.write(channel, blocks.duplicate(), offset);
            space.write(channel, sums.flip(), file.getSize() + first * Integer.BYTES);
        }
        int[] each = new int[sums.capacity() / Integer.BYTES];
        sums.clear().asIntBuffer().get(each);
        return each;
    }

    /** As {@link ChecksumVerifyingFile#read}. */
    public void read(long offset, ByteBuffer into) throws IOException {
        Deadline deadline = Deadline.after(PATIENCE_WITH_THE_DISK);
        open().read(offset, into, 0, () -> deadline);
    }

    public boolean isInMemory(long offset, int length) {
        return open().isInMemory(offset, length);
    }

    /** A reader remembers sums, and those of a copy change as it fills. So none is kept. */
    private ChecksumVerifyingFile open() {
        return new ChecksumVerifyingFile(path, file, loader, System::nanoTime);
    }

    /** A slow disk is left to do it later. */
    public void delete() {
        loader.pool().forget(path);
        try {
            var _ = writes.run(() -> Files.deleteIfExists(path), _ -> {});
        } catch (IOException _) {
            writers.start(() -> {
                try {
                    Files.deleteIfExists(path);
                } catch (IOException failure) {
                    log.warn("Could not delete a cached copy: {}", failure.toString());
                }
            });
        }
    }
}
