package dev.driftwood.invocation.function;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.read.ObjectReader;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads code in bounded memory. A few downloads get a large buffer. The others make do with a small one, and so do not wait
 * for those, which may be slow. Code goes to a temporary file, and a wait for a stalled disk cannot be interrupted, so each
 * download has a thread of its own, which keeps its buffer until the disk answers. Thread-safe.
 */
final class CodeDownloads {
    static final int MAX_AT_ONCE = 64;

    /** A download has its patience for each piece of this size, so that a large module can cross a slow link. */
    private static final int PIECE_BYTES = 2 << 20;

    private static final int SMALL_BUFFER_BYTES = 64 << 10;
    private static final int LARGE_BUFFERS = 2;

    /** It leaves an invocation time to run on another node. */
    private static final Duration PATIENCE_WITH_THE_DISK = Duration.ofSeconds(5);

    private static final Duration POLL = Duration.ofMillis(250);

    interface Spool {
        MappedBytes writtenBy(MappedBytes.Content content) throws IOException;
    }

    private final Budget smallBuffers = new Budget("small buffers for code", (long) MAX_AT_ONCE * SMALL_BUFFER_BYTES);
    private final Budget largeBuffers = new Budget("large buffers for code", (long) LARGE_BUFFERS * PIECE_BYTES);
    private final Duration patience;
    private final Spool spool;
    private final Runnable onStall;

    /** @param onStall must move this node's homes elsewhere, since a home's leader runs its retries itself */
    CodeDownloads(Duration patience, Spool spool, Runnable onStall) {
        this.onStall = onStall;
        this.patience = patience;
        this.spool = spool;
    }

    MappedBytes read(ObjectReader reader, int size) {
        Budget.Lease small = smallBuffers
                .take(SMALL_BUFFER_BYTES, Deadline.after(patience))
                .orElseThrow(() -> new StoreException.Unavailable("this node is loading too much other code", null));
        var download = new Download(reader, size);
        CompletableFuture<MappedBytes> result = CompletableFuture.supplyAsync(
                () -> {
                    try (small) {
                        return download.run();
                    }
                },
                Thread.ofPlatform().name("code-download").daemon()::start);
        try {
            while (!TimeoutScheduler.await(result, Deadline.after(POLL))) {
                if (download.giveUpIfTheDiskIsLate()) {
                    onStall.run();
                    throw new StoreException.Unavailable("this node's disk does not take the code", null);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException.Unavailable("this node is closing", e);
        }
        if (result.isCompletedExceptionally() && result.exceptionNow() instanceof RuntimeException failure) {
            throw failure;
        }
        return result.join();
    }

    private final class Download {
        private final ObjectReader reader;
        private final int size;

        /** Empty while it uses the reader, which has its own deadline. */
        private Optional<Deadline> diskIsDue = Optional.empty();

        private boolean isGivenUp;

        Download(ObjectReader reader, int size) {
            this.reader = reader;
            this.size = size;
        }

        MappedBytes run() {
            int wanted = Math.min(PIECE_BYTES, size);
            Optional<Budget.Lease> large = largeBuffers.tryTake(wanted);
            try (var _ = large.orElse(null)) {
                return copy(new byte[large.isPresent() ? wanted : SMALL_BUFFER_BYTES]);
            } catch (IOException e) {
                throw new StoreException.Unavailable("this node has no room for the code: " + e.getMessage(), e);
            }
        }

        private MappedBytes copy(byte[] buffer) throws IOException {
            return spool.writtenBy(out -> {
                Deadline deadline = Deadline.after(patience);
                for (int offset = 0; offset < size; offset += buffer.length) {
                    if (offset % PIECE_BYTES == 0) {
                        deadline = Deadline.after(patience);
                    }
                    int length = Math.min(buffer.length, size - offset);
                    turnToTheReader();
                    reader.read(offset, ByteBuffer.wrap(buffer, 0, length).slice(), deadline);
                    turnToTheDisk();
                    out.write(buffer, 0, length);
                }
            });
        }

        /** A caller that has given up has closed the reader. */
        private synchronized void turnToTheReader() throws IOException {
            if (isGivenUp) {
                throw new IOException("nobody waits for it any more");
            }
            diskIsDue = Optional.empty();
        }

        private synchronized void turnToTheDisk() {
            diskIsDue = Optional.of(Deadline.after(PATIENCE_WITH_THE_DISK));
        }

        synchronized boolean giveUpIfTheDiskIsLate() {
            isGivenUp = diskIsDue.filter(Deadline::hasPassed).isPresent();
            return isGivenUp;
        }
    }
}
