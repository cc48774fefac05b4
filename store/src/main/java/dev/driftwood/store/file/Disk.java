package dev.driftwood.store.file;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** One of a node's disks. It has its own queues and threads, so that a slow one holds up no other. Thread-safe. */
final class Disk {
    /** The largest file that an upload can make. */
    private static final long LARGEST_MARGIN_BYTES = 5L << 30;

    /** Freeing room takes minutes, and this is what a fast writer needs meanwhile. */
    private static final long AMPLE_BYTES = 64L << 30;

    private static final int MARGINS_IN_A_DISK = 16;

    final BlobFolders folders;
    final DiskSpace space;
    final FileSyncs syncs;
    final DiskCalls calls;
    final DiskScheduler reads;
    final DiskWriters writers = new DiskWriters();
    final SkippableCacheWrites copyWrites = new SkippableCacheWrites(writers);

    private final long id;
    private final long capacityBytes;

    Disk(Path root, long id, long reserveBytes, FileSyncs syncs, DiskCalls calls, MonotonicClock clock)
            throws IOException {
        this.reads = new DiskScheduler(new DiskThreads(), clock::nanos);
        this.id = id;
        this.calls = calls;
        this.syncs = syncs;
        this.folders = new BlobFolders(root, syncs);
        this.space = new DiskSpace(root, reserveBytes);
        this.capacityBytes = Math.max(1, root.toFile().getTotalSpace());
    }

    long id() {
        return id;
    }

    boolean has(Path file) {
        return calls.getOr(false, () -> Files.exists(file));
    }

    long spareBytes() {
        return calls.getOr(Long.MIN_VALUE, space::spareBytes);
    }

    long usedBytes() {
        return calls.getOr(0L, () -> capacityBytes - space.spareBytes());
    }

    /**
     * How far it is below ample room, once its uploads under way and its cached copies have gone. A disk that fails lacks nothing.
     *
     * @param wastedBytes of tables. Some waste is never rewritten, so it may stand for only half of that room
     */
    long lackingBytes(long comingBytes, long wastedBytes) {
        long needed = ampleBytes() + comingBytes - Math.min(wastedBytes, ampleBytes() / 2);
        return calls.getOr(0L, () -> {
            long before = space.spareBytes();
            if (before >= needed) {
                return 0L;
            }
            long passing = folders.passingBytes();
            // What went while the folders were listed shows in the second look, and what came is missing from the
            // first.
            return Math.max(0, needed - Math.max(before, space.spareBytes()) - passing);
        });
    }

    private long ampleBytes() {
        return Math.min(AMPLE_BYTES, capacityBytes / MARGINS_IN_A_DISK);
    }

    /** Weighted rendezvous hashing: each disk draws the least for a share of all files that matches its size. */
    double drawFor(Ticket file) {
        return new SplittableRandom(id ^ file.getNonce()).nextExponential() / (double) capacityBytes;
    }

    /** A file's size is not known when its disk is chosen, so a disk is preferred only while it has a margin above its reserve. */
    boolean hasMargins(int count) {
        return spareBytes() >= count * Math.min(LARGEST_MARGIN_BYTES, capacityBytes / MARGINS_IN_A_DISK);
    }
}
