package dev.driftwood.store.read;

import dev.driftwood.base.Deadline;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.function.Supplier;

/** The bytes of one version, as the body of a put. */
public final class VersionChannel implements ReadableByteChannel {
    private final ObjectReader reader;
    private final long size;
    private final Supplier<Deadline> patience;
    private long offset;

    /** @param patience for each read */
    public VersionChannel(ObjectReader reader, long size, Supplier<Deadline> patience) {
        this.patience = patience;
        this.reader = reader;
        this.size = size;
    }

    @Override
    public int read(ByteBuffer into) {
        if (offset == size) {
            return -1;
        }
        int count = reader.read(offset, into, patience.get());
        offset += count;
        return count;
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void close() {
        reader.close();
    }
}
