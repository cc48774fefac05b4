package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.read.ObjectReader;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of some slices, one after another, read straight into the caller's buffer. */
final class SliceChannel implements ReadableByteChannel {
    /** The most that is asked of a holder at once, and so the most that is in memory on the way here. */
    static final int BUFFER_BYTES = 1024 * 1024;

    /** For holders that are slow but in touch. A failure midway throws away all that has been moved. */
    private static final Duration PATIENCE_MIDWAY = Duration.ofSeconds(30);

    /** Little is thrown away with so few bytes, and their client is promised an answer within 10 s. */
    static final long FEW_BYTES = 4 << 20;

    private static final Duration LEAST_PATIENCE_MIDWAY = Duration.ofSeconds(1);

    /** Up to here, all waits for a silent shard share one deadline. Beyond it, each has its own. */
    private static final long SHORT_BYTES = 8 << 20;

    private final ObjectStore store;
    private final Deadline toBegin;
    private final ArrayDeque<ObjectSlice> slices;
    private final boolean isShort;
    private @Nullable ObjectReader reader;
    private long doneInSlice;
    private long done;

    SliceChannel(ObjectStore store, List<ObjectSlice> slices, Deadline toBegin) {
        this.toBegin = toBegin;
        this.store = store;
        this.slices = new ArrayDeque<>(slices);
        isShort = slices.stream().mapToLong(ObjectSlice::length).sum() <= FEW_BYTES;
    }

    @Override
    public int read(ByteBuffer into) {
        while (!slices.isEmpty() && doneInSlice == slices.getFirst().length()) {
            slices.removeFirst();
            doneInSlice = 0;
            closeReader();
        }
        if (slices.isEmpty()) {
            return -1;
        }
        ObjectSlice slice = slices.getFirst();
        if (reader == null) {
            reader = store.reader(slice.object().name(), slice.object().version());
        }
        int wanted = (int) Math.min(Math.min(into.remaining(), BUFFER_BYTES), slice.length() - doneInSlice);
        int count = reader.read(
                slice.offset() + doneInSlice,
                into.slice(into.position(), wanted),
                done < SHORT_BYTES ? toBegin : Api.transferDeadline(),
                done > 0 ? Deadline.after(patienceMidway()) : toBegin);
        done += count;
        if (count != wanted) {
            throw new IllegalStateException(slice + " ended after " + (doneInSlice + count) + " bytes");
        }
        into.position(into.position() + count);
        doneInSlice += count;
        return count;
    }

    /** It is never nil, because it may be the client that has used the time up. */
    private Duration patienceMidway() {
        return isShort ? Collections.max(List.of(toBegin.remaining(), LEAST_PATIENCE_MIDWAY)) : PATIENCE_MIDWAY;
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void close() {
        closeReader();
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
