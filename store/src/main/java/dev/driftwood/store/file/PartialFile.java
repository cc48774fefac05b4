package dev.driftwood.store.file;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.Deadline;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * A file in the making: its content, and then its {@link BlockChecksums}. One thread appends, and any may read. Closing it
 * deletes it, though not what a {@link BlobStore} has sealed from it.
 */
public final class PartialFile implements AutoCloseable {
    private final Path path;
    private final Disk disk;
    private final FileSyncs syncs;
    private final FileChannel channel;
    private long length;

    PartialFile(Disk disk, FileSyncs syncs) throws IOException {
        this.path = disk.folders.unusedDraft();
        this.disk = disk;
        this.syncs = syncs;
        this.channel = disk.calls.get(() -> FileChannel.open(path, CREATE_NEW, WRITE));
    }

    /** Leaves the buffer's position where it is. */
    public void append(ByteBuffer bytes) throws IOException {
        disk.calls.run(() -> disk.space.write(channel, bytes.duplicate(), length));
        length += bytes.remaining();
    }

    /**
     * The same for a request, which must end in time even if the disk has stalled.
     *
     * @throws DiskTooSlowException after which this draft may only be closed
     */
    public void append(ByteBuffer bytes, Supplier<Deadline> patience) throws IOException {
        ByteBuffer own = bytes.duplicate();
        var _ = disk.writers.run(
                () -> {
                    append(own);
                    return own;
                },
                patience,
                _ -> {});
    }

    /** Fills {@code into}, unchecked. */
    public void read(long position, ByteBuffer into) throws IOException {
        if (disk.calls.mayOutlastTheirCallers) {
            // By then the caller's buffer may be somebody else's.
            ByteBuffer own = ByteBuffer.allocate(into.remaining());
            disk.calls.run(() -> fill(position, own));
            into.put(own.flip());
        } else {
            fill(position, into);
        }
    }

    /** It has a channel of its own, because an interrupt closes the one in use. */
    private void fill(long position, ByteBuffer into) throws IOException {
        try (FileChannel source = FileChannel.open(path).position(position)) {
            while (into.hasRemaining()) {
                if (source.read(into) < 0) {
                    throw new EOFException(path + " was cut short");
                }
            }
        }
    }

    /** Call with each range that was appended, if the draft will be sealed here. */
    public void syncIfDue(long position, int length) throws IOException {
        disk.calls.run(() -> syncs.syncIfDue(path, position, length));
    }

    /** Fails at once if so many more bytes would not fit. */
    public void demandRoom(long bytes) throws IOException {
        disk.calls.run(() -> disk.space.demand(bytes));
    }

    Disk disk() {
        return disk;
    }

    FileSyncs syncs() {
        return syncs;
    }

    Path path() {
        return path;
    }

    @Override
    public void close() throws IOException {
        try {
            disk.calls.run(() -> {
                channel.close();
                Files.deleteIfExists(path);
            });
        } catch (DiskTooSlowException _) {
            // A disk that returns has its drafts deleted.
        }
    }
}
