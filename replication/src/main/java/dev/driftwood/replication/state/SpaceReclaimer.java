package dev.driftwood.replication.state;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.state.DatabaseFiles.Usage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;

/**
 * Decides when the space of a database's deleted rows is worth rewriting its {@link DatabaseFiles}. While deletions keep
 * coming it lets waste build up, since much of what it would copy is about to be deleted too. Once they have slowed, it
 * takes nearly all of the space back. Unless the disk is short of room, it rests after each step. One thread owns it.
 */
public final class SpaceReclaimer {
    private static final Duration INTERVAL = Duration.ofSeconds(30);

    /** How often it looks while the disk is short of room. Large tables are rewritten less often, by the rate below. */
    private static final Duration URGENT_INTERVAL = Duration.ofSeconds(3);

    private static final long REWRITTEN_TABLE_BYTES_A_SECOND = 2 << 20;

    /** Deletions have slowed once waste grows so many times more slowly than it did at its fastest. */
    private static final int SLOWDOWN = 10;

    /** Blob files are rewritten in steps, since the old ones go only at the end of each. */
    private static final long LEAST_STEP_BYTES = 128 << 20;

    /** Each step rewrites the tables too, so it covers at least so many times their size. */
    private static final int STEP_IN_TABLES = 8;

    /** One database at a time, since each needs room for its new files. */
    private static final Executor REWRITER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("state-rewriter").daemon().factory());

    /** How much waste is left alone: in bytes, and as shares of the database before and after a compaction. */
    private enum Tolerance {
        WHILE_DELETING(1 << 20, 0.1, 1.0 / 3),
        AFTER_DELETING(1 << 20, 0.01, 0.04),
        SHORT_OF_ROOM(0, 0, 0.01);

        final long bytes;
        final double deletedShare;
        final double garbageShare;

        Tolerance(long bytes, double deletedShare, double garbageShare) {
            this.bytes = bytes;
            this.deletedShare = deletedShare;
            this.garbageShare = garbageShare;
        }

        boolean isExceededByDeletions(Usage usage) {
            return usage.deletedBytes() > Math.max(bytes, (long) (deletedShare * (double) usage.totalBytes()));
        }

        boolean isExceededByGarbage(Usage usage) {
            return usage.garbageBytes() > Math.max(bytes, (long) (garbageShare * (double) usage.totalBytes()));
        }
    }

    private final DatabaseFiles files;
    private final LongPredicate hasRoomFor;
    private final MonotonicClock clock;
    private Future<?> pass = CompletableFuture.completedFuture(null);
    private Deadline nextPass;
    private Deadline nextUrgentPass;
    private long lastWaste;
    private long fastestGrowth;

    /** What is left of a rewrite of the blob files, which goes at most once through them all. */
    private long blobBytesToRewrite;

    /** @param hasRoomFor whether the disk can take so many more bytes */
    public SpaceReclaimer(DatabaseFiles files, LongPredicate hasRoomFor, MonotonicClock clock) {
        this.clock = clock;
        this.nextPass = Deadline.after(clock, INTERVAL);
        this.nextUrgentPass = Deadline.after(clock, Duration.ZERO);
        this.files = files;
        this.hasRoomFor = hasRoomFor;
    }

    /** It never blocks. */
    public void startIfDue(boolean isShortOfRoom) {
        if (pass.isDone()) {
            boolean isUrgent = isShortOfRoom && nextUrgentPass.hasPassed();
            if (isUrgent || (!files.pacer().isResting() && (blobBytesToRewrite > 0 || nextPass.hasPassed()))) {
                pass = CompletableFuture.runAsync(() -> reclaim(isUrgent), REWRITER);
            }
        }
    }

    void reclaim(boolean isUrgent) {
        if (!isUrgent && files.pacer().isResting()) {
            return;
        }
        try {
            if (!isUrgent && blobBytesToRewrite > 0) {
                var _ = rewriteSomeBlobs();
                lastWaste = files.usage().wastedBytes();
            } else {
                judge(isUrgent);
            }
        } catch (NotApplied | OutOfSpaceException _) {
            // The replica has closed, or is to be replaced.
            blobBytesToRewrite = 0;
        }
        nextPass = Deadline.after(clock, INTERVAL);
    }

    private void judge(boolean isUrgent) throws NotApplied {
        Usage usage = files.usage();
        long growth = usage.wastedBytes() - lastWaste;
        fastestGrowth = Math.max(fastestGrowth, growth);
        boolean hasSlowed = growth <= fastestGrowth / SLOWDOWN;
        Tolerance usual = hasSlowed ? Tolerance.AFTER_DELETING : Tolerance.WHILE_DELETING;
        boolean hasRewritten = rewriteBeyond(isUrgent ? Tolerance.SHORT_OF_ROOM : usual, usage);
        if (hasRewritten && hasSlowed) {
            fastestGrowth = 0;
        }
        lastWaste = (hasRewritten ? files.usage() : usage).wastedBytes();
        if (isUrgent) {
            long rest = hasRewritten ? usage.tableBytes() / REWRITTEN_TABLE_BYTES_A_SECOND : 0;
            nextUrgentPass = Deadline.after(clock, Duration.ofSeconds(Math.max(rest, URGENT_INTERVAL.toSeconds())));
        }
    }

    /** Returns whether it rewrote anything. */
    private boolean rewriteBeyond(Tolerance tolerance, Usage usage) throws NotApplied {
        boolean compacts = tolerance.isExceededByDeletions(usage) && hasRoomFor.test(roomForTables(usage));
        if (compacts) {
            files.compactTables();
            usage = files.usage();
            files.pacer().noteWritten(usage.tableBytes());
        }
        blobBytesToRewrite = tolerance.isExceededByGarbage(usage) ? usage.blobBytes() : 0;
        boolean hasCopied = blobBytesToRewrite > 0 && rewriteSomeBlobs();
        while (tolerance == Tolerance.SHORT_OF_ROOM && blobBytesToRewrite > 0) {
            var _ = rewriteSomeBlobs();
        }
        return hasCopied || compacts;
    }

    /** Takes one step from the oldest file on, unless hardly any garbage is left. Returns whether it did. */
    private boolean rewriteSomeBlobs() throws NotApplied {
        Usage usage = files.usage();
        long step = Tolerance.SHORT_OF_ROOM.isExceededByGarbage(usage)
                ? Math.max(LEAST_STEP_BYTES, STEP_IN_TABLES * usage.tableBytes())
                : 0;
        long liveBytes = usage.blobBytes() - usage.garbageBytes();
        // Half of the room stays for the writes that go on meanwhile.
        while (step > 0 && !hasRoomFor.test(2 * Math.min(step, liveBytes) + roomForTables(usage))) {
            step /= 2;
        }
        long rewritten = files.rewriteOldestBlobs(step);
        blobBytesToRewrite = rewritten == 0 ? 0 : blobBytesToRewrite - rewritten;
        if (rewritten > 0) {
            long freed = Math.clamp(usage.garbageBytes() - files.usage().garbageBytes(), 0, rewritten);
            files.pacer().noteWritten(usage.tableBytes() + rewritten - freed);
        }
        return rewritten > 0;
    }

    private static long roomForTables(Usage usage) {
        return Math.min(usage.tableBytes(), RocksMemoryBudget.LARGEST_COMPACTION_BYTES);
    }
}
