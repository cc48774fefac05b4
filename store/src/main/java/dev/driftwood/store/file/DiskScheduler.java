package dev.driftwood.store.file;

import dev.driftwood.base.load.DiskLoad;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The queue for all reads of objects that miss the {@link BufferPool}. It measures the disk as it serves them. Thread-safe.
 *
 * <p>Consensus comes first. Its syncs do not pass through here, and the disk is given only as many reads as it serves in
 * {@link #TARGET}, so a sync never finds a long queue there. All other reads wait here, and are served in the order in
 * which the work that needs them began. That puts accepted work ahead of new work, and finishes one function's reads
 * before the next one's, where sharing the disk evenly would make them all late.
 */
public final class DiskScheduler {
    /** Background work queues as if it began this much later. It yields to clients' work, and yet cannot starve. */
    private static final Duration BACKGROUND_HANDICAP = Duration.ofSeconds(2);

    /** A sync is several requests in turn, each of which may wait this long. */
    private static final Duration TARGET = Duration.ofMillis(30);

    /** Two reads keep the disk busy while one is being replaced, and let the others pass one that hangs on a bad sector. */
    private static final int LEAST_AT_ONCE = 2;

    private static final int MOST_AT_ONCE = 8;

    /** A disk that suddenly turns slow has no more than this ahead of a sync. */
    static final int MOST_BYTES_AT_ONCE = 4 << 20;

    /** The rate is an average over about so many reads, so it follows a disk that slows down within a few of them. */
    private static final int READS_AVERAGED = 8;

    /** A disk counts as overloaded for so long after it refused a read that only its queue made late. */
    private static final Duration OVERLOAD_REMEMBERED = Duration.ofSeconds(1);

    /** A disk that reads less than this in a second falls behind. */
    private static final long SOUND_BYTES_A_SECOND = 40 << 20;

    /** A sound disk can fall this far behind, because of another's syncs or of busy cores. */
    private static final Duration LONGEST_HICCUP = Duration.ofSeconds(1);

    record Read(long since, long position, int bytes, boolean isBackground, Runnable work) {}

    private final Executor threads;
    private final LongSupplier nanoTime;
    private final Queue<Read> waiting =
            new PriorityQueue<>(Comparator.comparingLong(Read::since).thenComparingLong(Read::position));

    private long bytesWaiting;
    private long bytesAtTheDisk;
    private int readsAtTheDisk;

    /** Those that are waiting or at the disk, other than background work. */
    private int clientsReads;

    /** The recent reads' bytes, and the time that the disk was busy for them. */
    private double recentBytes = (double) READS_AVERAGED * Frame.BYTES;

    private double recentNanos;

    /** When a read last ended, or the disk last became busy. */
    private long progressAt;

    private long overloadedUntil;

    /** How far the disk has fallen behind. Each read that is on time takes an eighth off. */
    private long behindNanos;

    /** @param threads must start each read at once */
    DiskScheduler(Executor threads, LongSupplier nanoTime) {
        this.threads = threads;
        this.nanoTime = nanoTime;
        progressAt = nanoTime.getAsLong();
        overloadedUntil = progressAt;
    }

    /**
     * Whether to take on so many bytes for work that may still be refused. A read that is too large ever to be on time is
     * taken when the queue is short, but not while reads that could be on time are being turned away.
     */
    synchronized boolean admits(long bytes, Duration timeLeft) {
        DiskLoad load = load();
        long now = nanoTime.getAsLong();
        boolean isTooLarge = load.timeFor(bytes).minus(load.backlog()).compareTo(timeLeft) > 0;
        if (isTooLarge) {
            return now - overloadedUntil >= 0 && load.admits(bytes, timeLeft);
        }
        boolean isAdmitted = load.admits(bytes, timeLeft);
        if (!isAdmitted) {
            overloadedUntil = now + OVERLOAD_REMEMBERED.toNanos();
        }
        return isAdmitted;
    }

    /**
     * The time since a read last ended counts against the disk, so one that stalls shows it without ending any. Background
     * work alone is no backlog: it takes whatever clients leave, so refusing them for it would leave it the whole disk.
     */
    public synchronized DiskLoad load() {
        long sinceProgress = nanoTime.getAsLong() - progressAt;
        if (isIdle()) {
            return new DiskLoad(Duration.ZERO, recentNanos / recentBytes).after(sinceProgress);
        }
        double nanosPerByte = (recentNanos + (double) sinceProgress) / recentBytes;
        long backlogNanos = clientsReads == 0 ? 0 : (long) (nanosPerByte * (double) (bytesWaiting + bytesAtTheDisk));
        return new DiskLoad(Duration.ofNanos(backlogNanos), nanosPerByte);
    }

    /** Whether the slowness that {@link #load} may show has lasted too long to be chance. */
    synchronized boolean hasFallenBehind() {
        return behindNanos + (isIdle() ? 0 : nanoTime.getAsLong() - progressAt) >= LONGEST_HICCUP.toNanos();
    }

    /** The place in the queue of a read that repair or scrubbing asks for now. */
    long backgroundSince() {
        return nanoTime.getAsLong() + BACKGROUND_HANDICAP.toNanos();
    }

    /** How long a request should be, in whole frames. Each one costs a wake-up, but a slow disk must get through it soon. */
    int requestBytes() {
        double bytes = (double) TARGET.toNanos() / LEAST_AT_ONCE / load().nanosPerByte();
        return Math.clamp((long) bytes, Frame.BYTES, MOST_BYTES_AT_ONCE / LEAST_AT_ONCE) / Frame.BYTES * Frame.BYTES;
    }

    synchronized long bytesWaiting() {
        return bytesWaiting;
    }

    private boolean isIdle() {
        return readsAtTheDisk == 0;
    }

    /**
     * Runs the read, which must not throw, when its turn comes.
     *
     * @param since when the work that needs it began, on this scheduler's clock
     * @param position orders the reads of the same work, so that what its reader is waiting for goes ahead of the rest
     */
    synchronized Read submit(long since, long position, int bytes, Runnable work) {
        if (isIdle()) {
            recentNanos = load().nanosPerByte() * recentBytes;
            progressAt = nanoTime.getAsLong();
        }
        var read = new Read(since, position, bytes, since > nanoTime.getAsLong(), work);
        clientsReads += read.isBackground() ? 0 : 1;
        waiting.add(read);
        bytesWaiting += bytes;
        startWhatFits();
        return read;
    }

    /** Older work has come to need the same read, and must not wait behind whatever lies between the two. */
    synchronized Read promote(Read read, long since) {
        if (since >= read.since() || !waiting.remove(read)) {
            return read;
        }
        var promoted = new Read(since, read.position(), read.bytes(), read.isBackground(), read.work());
        waiting.add(promoted);
        return promoted;
    }

    private void startWhatFits() {
        while (!waiting.isEmpty()
                && bytesAtTheDisk + waiting.element().bytes() <= MOST_BYTES_AT_ONCE
                && hasRoomAtTheDisk()) {
            Read read = waiting.remove();
            bytesWaiting -= read.bytes();
            bytesAtTheDisk += read.bytes();
            readsAtTheDisk++;
            threads.execute(() -> {
                try {
                    read.work().run();
                } finally {
                    end(read);
                }
            });
        }
    }

    private boolean hasRoomAtTheDisk() {
        return readsAtTheDisk < LEAST_AT_ONCE
                || (readsAtTheDisk < MOST_AT_ONCE
                        && load().nanosPerByte() * (double) bytesAtTheDisk < (double) TARGET.toNanos());
    }

    private synchronized void end(Read read) {
        long now = nanoTime.getAsLong();
        double kept = 1 - 1.0 / READS_AVERAGED;
        // A long read counts as one frame, so that a stall shows as soon after long reads as after short ones.
        double weight = Math.min(1, (double) Frame.BYTES / read.bytes());
        recentNanos = recentNanos * kept + weight * (double) (now - progressAt);
        recentBytes = recentBytes * kept + weight * read.bytes();
        long lateNanos = now - progressAt - Duration.ofSeconds(read.bytes()).toNanos() / SOUND_BYTES_A_SECOND;
        behindNanos = lateNanos > 0
                ? Math.min(behindNanos + lateNanos, 2 * LONGEST_HICCUP.toNanos())
                : (long) (kept * (double) behindNanos);
        progressAt = now;
        bytesAtTheDisk -= read.bytes();
        readsAtTheDisk--;
        clientsReads -= read.isBackground() ? 0 : 1;
        startWhatFits();
    }
}
