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
    private final Prefetcher prefetcher;
    private final DiskLookUps lookUps;
    private final SkippableCacheWrites writes;

    SparseCacheFile(
            Path path,
            StoredFile file,
            DiskSpace space,
            Prefetcher prefetcher,
            DiskLookUps lookUps,
            SkippableCacheWrites writes)
            throws IOException {
        this.path = path;
        this.file = file;
        this.space = space;
        this.prefetcher = prefetcher;
        this.lookUps = lookUps;
        this.writes = writes;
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

    /** Stores whole blocks, and leaves the buffer's position where it is. A late write goes on, so the bytes must never change. */
    public void write(long offset, ByteBuffer blocks) throws IOException {
        ByteBuffer own = blocks.duplicate();
        var _ = writes.run(() -> store(offset, own), _ -> {});
    }

    private int store(long offset, ByteBuffer blocks) throws IOException {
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
        return length;
    }

    /** As {@link ChecksumVerifyingFile#read}. */
    public void read(long offset, ByteBuffer into) throws IOException {
        lookUps.awaitFound(path);
        try (ChecksumVerifyingFile checked = new ChecksumVerifyingFile(path, file, prefetcher, System::nanoTime)) {
            Deadline deadline = Deadline.after(PATIENCE_WITH_THE_DISK);
            checked.read(offset, into, 0, () -> deadline);
        }
    }

    /** Whether the range can be read without the disk. */
    public boolean isInPageCache(long offset, int length) {
        try {
            lookUps.awaitFound(path);
            try (FileChannel channel = FileChannel.open(path)) {
                return PageCache.holds(channel, offset, length);
            }
        } catch (IOException _) {
            return false;
        }
    }

    /** A slow disk is left to do it later. */
    public void delete() {
        try {
            var _ = writes.run(() -> Files.deleteIfExists(path), _ -> {});
        } catch (IOException _) {
            DiskWriters.start(() -> {
                try {
                    Files.deleteIfExists(path);
                } catch (IOException failure) {
                    log.warn("Could not delete a cached copy: {}", failure.toString());
                }
            });
        }
    }
}
