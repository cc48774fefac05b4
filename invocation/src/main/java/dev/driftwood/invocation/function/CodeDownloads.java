package dev.driftwood.invocation.function;

import dev.driftwood.cluster.Budget;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.continuation.mapped.MappedBytes;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.read.ObjectReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;

/**
 * Reads code in bounded memory. A few downloads get a large buffer. The others make do with a small one, and so do not wait
 * for those, which may be slow. Thread-safe.
 */
final class CodeDownloads {
    static final int MAX_AT_ONCE = 64;

    /** A download has its patience for each piece of this size, so that a large module can cross a slow link. */
    private static final int PIECE_BYTES = 2 << 20;

    private static final int SMALL_BUFFER_BYTES = 64 << 10;
    private static final int LARGE_BUFFERS = 2;

    private final Budget smallBuffers = new Budget("small buffers for code", (long) MAX_AT_ONCE * SMALL_BUFFER_BYTES);
    private final Budget largeBuffers = new Budget("large buffers for code", (long) LARGE_BUFFERS * PIECE_BYTES);
    private final Duration patience;

    CodeDownloads(Duration patience) {
        this.patience = patience;
    }

    MappedBytes read(ObjectReader reader, int size) {
        try (var _ = smallBuffers
                .take(SMALL_BUFFER_BYTES, Deadline.after(patience))
                .orElseThrow(() -> new StoreException.Unavailable("this node is loading too much other code", null))) {
            int wanted = Math.min(PIECE_BYTES, size);
            Optional<Budget.Lease> large = largeBuffers.tryTake(wanted);
            try (var _ = large.orElse(null)) {
                return copy(reader, size, new byte[large.isPresent() ? wanted : SMALL_BUFFER_BYTES]);
            }
        } catch (IOException e) {
            throw new StoreException.Unavailable("this node has no room for the code: " + e.getMessage(), e);
        }
    }

    private MappedBytes copy(ObjectReader reader, int size, byte[] buffer) throws IOException {
        return MappedBytes.writtenBy(out -> {
            Deadline deadline = Deadline.after(patience);
            for (int offset = 0; offset < size; offset += buffer.length) {
                if (offset % PIECE_BYTES == 0) {
                    deadline = Deadline.after(patience);
                }
                int length = Math.min(buffer.length, size - offset);
                reader.read(offset, ByteBuffer.wrap(buffer, 0, length).slice(), deadline);
                out.write(buffer, 0, length);
            }
        });
    }
}
