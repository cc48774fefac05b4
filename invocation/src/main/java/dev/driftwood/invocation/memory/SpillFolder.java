package dev.driftwood.invocation.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.replication.state.FreeSpace;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continuations on disk, one encoded continuation to a file. They are soft state and carry their own checksum, so
 * nothing is synced, and a restart clears the folder. There is no memory for a whole copy, so
 * files are written through a mapping, and read in small pieces.
 *
 * <p>A wait for a stalled disk cannot be interrupted, so other threads do the waiting, and a caller gives up on them in time.
 */
public final class SpillFolder {
    /** Spilling must never be what fills a disk. */
    private static final long KEPT_FREE_BYTES = 2L << 30;

    /** After this an invocation had better be run again elsewhere. */
    private static final Duration PATIENCE = Duration.ofSeconds(6);

    private static final int PIECE_BYTES = 256 << 10;

    /** A reader regains this much of its patience with each piece, so only a disk that crawls or stalls uses that up. */
    private static final Duration TIME_FOR_A_PIECE = Duration.ofMillis(25);

    private static final Executor TRANSFERS = Executors.newFixedThreadPool(
            16, Thread.ofPlatform().name("spill-", 0).daemon().factory());
    private static final Executor DELETIONS = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("spill-deleter").daemon().factory());

    private static final Logger log = LoggerFactory.getLogger(SpillFolder.class);

    /** The disk stalled in the middle of a continuation. That cannot be used again, and is closed when the write ends. */
    static final class StalledWriteException extends IOException {
        private static final long serialVersionUID = 1;

        StalledWriteException() {
            super("the disk stalled while it was being written");
        }
    }

    private interface Transfer {
        void run() throws IOException;
    }

    private final Path folder;
    private final Duration patience;
    private final Budget space;
    private final AtomicInteger count = new AtomicInteger();

    /** Transfers that were given up on, and have yet to end. Nothing more is written meanwhile. */
    private final AtomicInteger overdue = new AtomicInteger();

    public SpillFolder(Path folder, long maxBytes) throws IOException {
        this(folder, maxBytes, PATIENCE);
    }

    SpillFolder(Path folder, long maxBytes, Duration patience) throws IOException {
        this.patience = patience;
        this.folder = Files.createDirectories(folder);
        this.space = new Budget("spilled continuations", maxBytes);
        try (var leftovers = Files.list(folder)) {
            leftovers.forEach(SpillFolder::delete);
        }
    }

    public int count() {
        return count.get();
    }

    /** @throws IOException after which the continuation is as it was, unless it is a {@link StalledWriteException} */
    Spill write(Continuation rest) throws IOException {
        if (overdue.get() > 0) {
            throw new IOException("the disk has stalled");
        }
        int bytes = rest.encodedBytes();
        var spill = new Spill(bytes, space.tryTake(bytes).orElseThrow(() -> new IOException("enough is spilled")));
        // The writer sets it before it touches the continuation, and the caller when it gives up. The first has it.
        var isClaimed = new AtomicBoolean();
        CompletableFuture<Void> written = start(() -> spill.fill(rest, isClaimed));
        try {
            await(written, patience);
            return spill;
        } catch (IOException e) {
            var _ = written.whenComplete((_, _) -> spill.close());
            if (isClaimed.compareAndSet(false, true) || written.isDone()) {
                throw e;
            }
            var _ = written.whenComplete((_, _) -> rest.close());
            throw new StalledWriteException();
        }
    }

    private static CompletableFuture<Void> start(Transfer transfer) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        transfer.run();
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    } catch (InternalError e) {
                        // A disk's error on a mapped page reaches Java as an InternalError.
                        throw new CompletionException(new IOException(e));
                    }
                },
                TRANSFERS);
    }

    private void await(CompletableFuture<Void> transfer, Duration limit) throws IOException {
        try {
            var _ = TimeoutScheduler.await(transfer, Deadline.after(limit));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        if (!transfer.isDone()) {
            overdue.incrementAndGet();
            var _ = transfer.whenComplete((_, _) -> overdue.decrementAndGet());
            throw new IOException("the disk did not answer in time");
        }
        try {
            transfer.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw e;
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

        private void fill(Continuation rest, AtomicBoolean isClaimed) throws IOException {
            if (FreeSpace.under(folder).roomAfter(bytes) < KEPT_FREE_BYTES) {
                throw new IOException("the disk is nearly full");
            }
            try (var file = FileChannel.open(path, CREATE_NEW, READ, WRITE);
                    var arena = Arena.ofConfined()) {
                MemorySegment target = file.map(MapMode.READ_WRITE, 0, bytes, arena);
                if (isClaimed.compareAndSet(false, true)) {
                    rest.encodeTo(target);
                }
            }
        }

        /** Its bytes, which throw {@link UncheckedIOException} if the disk does not give them back in time. */
        ContinuationBytes read() {
            return new Pieces(path, bytes);
        }

        @Override
        public void close() {
            count.decrementAndGet();
            DELETIONS.execute(() -> {
                delete(path);
                lease.close();
            });
        }
    }

    /** Its reader never touches the file, not even through a mapping, whose pages the kernel could drop at any moment. */
    private final class Pieces implements ContinuationBytes {
        private final Path path;
        private final int size;
        private final ByteBuffer piece;
        private long start;
        private Duration patienceLeft = patience;

        Pieces(Path path, int size) {
            this.path = path;
            this.size = size;
            this.piece = ByteBuffer.allocate(Math.min(size, PIECE_BYTES)).limit(0);
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public MemorySegment pieceAt(long offset) {
            if (offset < start || offset >= start + piece.limit()) {
                long began = System.nanoTime();
                start = offset;
                try {
                    await(start(this::fill), patienceLeft);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                Duration left = patienceLeft.minusNanos(System.nanoTime() - began);
                patienceLeft = Collections.min(List.of(patience, left.plus(TIME_FOR_A_PIECE)));
            }
            return MemorySegment.ofBuffer(piece).asSlice(offset - start);
        }

        private void fill() throws IOException {
            piece.clear().limit((int) Math.min(piece.capacity(), size - start));
            try (var file = FileChannel.open(path, READ)) {
                while (piece.hasRemaining()) {
                    if (file.read(piece, start + piece.position()) < 0) {
                        throw new EOFException(path + " is cut short");
                    }
                }
            }
            piece.flip();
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
