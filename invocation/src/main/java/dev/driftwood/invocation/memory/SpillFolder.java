package dev.driftwood.invocation.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.cluster.Budget;
import dev.driftwood.cluster.consensus.state.FreeSpace;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.InvalidContinuationException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continuations on disk, one encoded continuation to a file. They are soft state and carry their own checksum, so
 * nothing is synced, and a restart clears the folder. Files are mapped, because there is no memory for a buffer.
 */
public final class SpillFolder {
    /** Spilling must never be what fills a disk. */
    private static final long KEPT_FREE_BYTES = 2L << 30;

    private static final Logger log = LoggerFactory.getLogger(SpillFolder.class);

    interface Reader<T> {
        T read(MemorySegment encoded) throws InvalidContinuationException;
    }

    private final Path folder;
    private final Budget space;
    private final AtomicInteger count = new AtomicInteger();

    public SpillFolder(Path folder, long maxBytes) throws IOException {
        this.folder = Files.createDirectories(folder);
        this.space = new Budget("spilled continuations", maxBytes);
        try (var leftovers = Files.list(folder)) {
            leftovers.forEach(SpillFolder::delete);
        }
    }

    public int count() {
        return count.get();
    }

    Spill write(Continuation rest) throws IOException {
        int bytes = rest.encodedBytes();
        if (FreeSpace.under(folder).roomAfter(bytes) < KEPT_FREE_BYTES) {
            throw new IOException("the disk is nearly full");
        }
        var spill = new Spill(bytes, space.tryTake(bytes).orElseThrow(() -> new IOException("enough is spilled")));
        try (var file = FileChannel.open(spill.path, CREATE_NEW, READ, WRITE);
                var arena = Arena.ofConfined()) {
            rest.encodeTo(file.map(MapMode.READ_WRITE, 0, bytes, arena));
            return spill;
        } catch (IOException | InternalError e) {
            // A disk's error on a mapped page reaches Java as an InternalError.
            spill.close();
            throw new IOException("cannot write " + spill.path, e);
        }
    }

    final class Spill implements AutoCloseable {
        private final Path path = folder.resolve(UUID.randomUUID().toString());
        private final int bytes;
        private final Budget.Lease lease;

        private Spill(int bytes, Budget.Lease lease) {
            this.bytes = bytes;
            this.lease = lease;
            count.incrementAndGet();
        }

        int bytes() {
            return bytes;
        }

        <T> T read(Reader<T> reader) throws IOException, InvalidContinuationException {
            try (var file = FileChannel.open(path, READ);
                    var arena = Arena.ofConfined()) {
                return reader.read(file.map(MapMode.READ_ONLY, 0, bytes, arena));
            } catch (InternalError e) {
                throw new IOException("cannot read " + path, e);
            }
        }

        @Override
        public void close() {
            delete(path);
            lease.close();
            count.decrementAndGet();
        }
    }

    private static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            log.warn("Cannot delete {}: {}", file, e.toString());
        }
    }
}
