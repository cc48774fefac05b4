package dev.driftwood.replication.state;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.wire.DiskLevel;
import dev.driftwood.replication.wire.Headroom;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells how much room this node's disk has, and keeps the last of it for the work that frees space.
 *
 * <pre>
 * level      free space is below      a group takes
 * ROOMY                               every command
 * LOW        the reserve              no new data, once a majority of its voters is here
 * CRITICAL   the reserve and 192 MiB  no new data, since its log would go on to fill this disk
 * FULL       16 MiB                   nothing on this disk. The other voters carry on without it
 * </pre>
 *
 * <p>Inodes count too: see {@link FreeSpace}.
 *
 * <p>So the cluster's own writes stop while there is still room to delete, to expire and to settle. A disk becomes full
 * only if something else fills it. Even then elections go on, because a group without a leader cannot serve reads. Their
 * room is a file of ballast, so that nothing else on the machine can take it. It is given up a little at a time, or
 * whatever is filling the disk would take that too. A program that goes on writing gets all of it in the end, so a second
 * file is given up only to a write without which a group could not serve reads, and just before that write.
 */
public final class DiskReserve {
    private static final Logger log = LoggerFactory.getLogger(DiskReserve.class);
    private static final int MIB = 1 << 20;
    private static final int BALLAST_BYTES = 16 * MIB;
    private static final long FULL_BELOW_BYTES = 16 * MIB;
    private static final long ROOMY_ABOVE_BYTES = 2 * FULL_BELOW_BYTES + BALLAST_BYTES;
    private static final long EXHAUSTED_BELOW_BYTES = 8 * MIB;
    private static final long SLICE_BYTES = 2 * MIB;
    private static final Duration SLICE_INTERVAL = Duration.ofMillis(150);

    /** A quota refuses the ballast though the disk has room. */
    private static final Duration REST_AFTER_REFUSAL = Duration.ofMillis(250);

    /** Enough for a new leader's first entry, which cannot wait for the next slice. */
    private static final long CRUMB_BYTES = 256 << 10;

    private static final long LAST_BALLAST_BYTES = 8 * MIB;

    /** A log's segment grows by 16 KiB at a time, and a file system gives back only whole blocks. */
    private static final long SLACK_OF_A_WRITE_BYTES = 24 << 10;

    /** Less than this may have been drawn for the writes of other groups. */
    private static final long UNCLAIMED_ABOVE_BYTES = MIB;

    /** However large the reserve is set, a small disk still gives most of its room to data. */
    private static final int MAX_SHARE_OF_DISK = 4;

    /** A node's tables go on growing after its groups have stopped, by what they have yet to flush and to compact. */
    private static final long CRITICAL_BELOW_BYTES = RocksMemoryBudget.LARGEST_COMPACTION_BYTES;

    /** No disk takes so many bytes between two looks. */
    private static final long AMPLE_BYTES = 8L << 30;

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(150);

    private final long reserveBytes;
    private final long criticalBytes;
    private volatile long lastUsableBytes;
    private volatile int replicas = 1;
    private final DiskBallastFile ballast;
    private final DiskBallastFile lastBallast;
    private final Path folder;
    private volatile boolean full;
    private volatile Deadline nextLook = Deadline.after(Duration.ZERO);
    private Deadline nextReplenishing = Deadline.after(Duration.ZERO);
    private Deadline nextSlice = Deadline.after(Duration.ZERO);

    public DiskReserve(Path folder, long configuredBytes) throws IOException {

        this.folder = folder;
        reserveBytes = sizeOn(folder, configuredBytes);
        criticalBytes = Math.min(reserveBytes, CRITICAL_BELOW_BYTES);
        ballast = new DiskBallastFile(folder.resolve("ballast"), BALLAST_BYTES);
        lastBallast = new DiskBallastFile(folder.resolve("last-ballast"), LAST_BALLAST_BYTES);
        lastUsableBytes = usableBytes();
        if (ballast.missingBytes() + lastBallast.missingBytes() > 0) {
            full = true;
            replenish();
        }
    }

    /** The reserve that the disk under {@code folder} keeps, given the configured size. */
    public static long sizeOn(Path folder, long configuredBytes) {
        return Math.min(configuredBytes, folder.toFile().getTotalSpace() / MAX_SHARE_OF_DISK);
    }

    /** The level at the last call of {@link #isFull}. */
    public DiskLevel level() {
        return full ? DiskLevel.FULL : levelWith(lastUsableBytes);
    }

    /** The level by a look at the disk. */
    public DiskLevel levelNow() {
        return isFull() ? DiskLevel.FULL : levelWith(usableBytes());
    }

    private DiskLevel levelWith(long usable) {
        return usable < criticalBytes ? DiskLevel.CRITICAL : usable < reserveBytes ? DiskLevel.LOW : DiskLevel.ROOMY;
    }

    /** As of the last call of {@link #isFull}. */
    public Headroom headroom() {
        return Headroom.newBuilder()
                .setBytesUntilLow(Math.max(0, lastUsableBytes - reserveBytes) / replicas)
                .setBytesUntilCritical(Math.max(0, lastUsableBytes - criticalBytes) / replicas)
                .build();
    }

    public void divideAmong(int replicasHere) {
        replicas = Math.max(1, replicasHere);
    }

    /** Whether less than twice the reserve is free. Space is given back from here on, so that work may never be refused. */
    public boolean isNear() {
        return lastUsableBytes < 2 * reserveBytes;
    }

    /** Whether so many bytes could be written, and still leave some slack before the disk is full. */
    public boolean hasRoomFor(long bytes) {
        return usableBytes() - bytes >= ROOMY_ABOVE_BYTES;
    }

    /** The same without the slack. */
    public boolean wouldFill(long bytes) {
        return usableBytes() - bytes < FULL_BELOW_BYTES;
    }

    /** Whether all commands must be refused. It looks at the disk, unless that has just had ample room. */
    public boolean isFull() {
        if (full || lastUsableBytes < AMPLE_BYTES || nextLook.hasPassed()) {
            nextLook = Deadline.after(LOOK_INTERVAL);
            keepRoomForVotes();
        }
        return full;
    }

    /** An election may follow at once on the making of room, so this also notices that the disk is no longer full. */
    public void keepRoomForVotes() {
        if (full) {
            replenish();
        }
        long usable = usableBytes();
        lastUsableBytes = usable;
        if (usable < FULL_BELOW_BYTES) {
            makeRoom();
        }
    }

    /** Whether a new leader could write its first entry here. */
    public boolean hasRoomToLead() {
        keepRoomForVotes();
        return usableBytes() >= CRUMB_BYTES / 2;
    }

    /** Whether {@link #drawFor} has enough left for a small write. */
    public boolean hasBallastToDraw() {
        return Math.max(ballast.bytes(), lastBallast.bytes()) >= SLACK_OF_A_WRITE_BYTES;
    }

    /** Makes room for a write that a group needs before it can serve reads. Returns whether there is enough. Make the write at once. */
    public boolean drawFor(long bytes) {
        long needed = bytes + SLACK_OF_A_WRITE_BYTES;
        if (usableBytes() < needed + UNCLAIMED_ABOVE_BYTES) {
            synchronized (this) {
                full = true;
                (ballast.bytes() >= needed ? ballast : lastBallast).release(needed);
            }
        }
        return usableBytes() > bytes + SLACK_OF_A_WRITE_BYTES / 2;
    }

    /** What {@link #isFull} last found. */
    public boolean wasFull() {
        return full;
    }

    /** Whether so little is left that no entry may be taken. */
    public boolean isExhausted() {
        return isFull() && usableBytes() < EXHAUSTED_BELOW_BYTES;
    }

    /** Takes the reserve back, and stops being full, if there is room again. */
    private synchronized void replenish() {
        if (!full || !nextReplenishing.hasPassed() || usableBytes() < ROOMY_ABOVE_BYTES) {
            return;
        }
        try {
            lastBallast.refill();
            ballast.refill();
            full = false;
        } catch (IOException _) {
            nextReplenishing = Deadline.after(REST_AFTER_REFUSAL);
            makeRoom();
        }
    }

    private synchronized void makeRoom() {
        if (!full) {
            full = true;
            log.warn("The disk is full. This node serves reads, but takes no writes until there is room");
        }
        long usable = usableBytes();
        if (usable < CRUMB_BYTES / 2) {
            ballast.release(CRUMB_BYTES);
        } else if (usable < EXHAUSTED_BELOW_BYTES + SLICE_BYTES && nextSlice.hasPassed()) {
            nextSlice = Deadline.after(SLICE_INTERVAL);
            ballast.release(SLICE_BYTES);
        }
    }

    private long usableBytes() {
        return FreeSpace.under(folder).room();
    }
}
