package dev.driftwood.store.file;

import dev.driftwood.replication.state.DiskReserve;
import dev.driftwood.replication.state.FreeSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Keeps files from filling the disk. What is left, the reserve, lets the logs go on, and with them reads and deletes.
 */
public final class DiskSpace {
    private final Path folder;
    private final long reserveBytes;

    DiskSpace(Path folder, long reserveBytes) {
        this.folder = folder;
        this.reserveBytes = DiskReserve.sizeOn(folder, reserveBytes);
    }

    /** Whether half of the reserve has gone too, so that even small values should be kept out of the logs. */
    public boolean isCramped() {
        return FreeSpace.under(folder).room() < reserveBytes / 2;
    }

    /** What is free beyond the reserve. It may be negative. */
    long spareBytes() {
        return FreeSpace.under(folder).room() - reserveBytes;
    }

    void demand(long bytes) throws DiskFullException {
        FreeSpace free = FreeSpace.under(folder);
        if (free.roomAfter(bytes) < reserveBytes) {
            throw new DiskFullException(free.room(), reserveBytes);
        }
    }

    void write(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
        demand(bytes.remaining());
        try {
            for (long at = position; bytes.hasRemaining(); ) {
                // Each thread keeps a native buffer as large as the largest array that it has written.
                int count = channel.write(bytes.slice(bytes.position(), Math.min(bytes.remaining(), Frame.BYTES)), at);
                bytes.position(bytes.position() + count);
                at += count;
            }
        } catch (IOException failure) {
            // Java has no type for ENOSPC, so look at the disk again.
            demand(bytes.remaining());
            throw failure;
        }
    }
}
