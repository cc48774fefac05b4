package dev.driftwood.store.read;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.StoreException;
import java.nio.ByteBuffer;

/** Reads one version of one object. Every byte is checked against its checksum. For one thread at a time. */
public interface ObjectReader extends AutoCloseable {
    /**
     * Copies the bytes from {@code offset} on, until {@code into} is full or the object ends, and advances its position.
     * A direct buffer, and an offset and length that are multiples of 16 KiB, save a copy.
     *
     * @return how many bytes were read: 0 at or past the end
     * @throws StoreException.VersionGone if the version has been collected
     */
    default int read(long offset, ByteBuffer into, Deadline deadline) {
        return read(offset, into, deadline, deadline);
    }

    /** Waits until the deadline for holders that are slow, but only until {@code patience} for a shard that is silent. */
    int read(long offset, ByteBuffer into, Deadline patience, Deadline deadline);

    @Override
    void close();
}
