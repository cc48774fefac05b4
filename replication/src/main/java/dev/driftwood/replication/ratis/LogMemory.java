package dev.driftwood.replication.ratis;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.Groups;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * The heap that all of a node's logs share. Each has an equal part, so none waits for another. Thread-safe.
 *
 * <pre>
 * | the latest entries | messages to followers | the index of unapplied entries | the index of those kept for peers |
 *          1/3                    1/3                         1/6                                1/6
 * </pre>
 *
 * Beyond its part a log may hold one entry that it is writing, one that it is applying, and one for each follower.
 */
public final class LogMemory {
    /** Only a follower that has fallen behind would want an earlier entry. */
    private static final long MOST_CACHED_BYTES = 2 << 20;

    /** A message is in memory three times over. A node leads a third of its groups, each with two followers. */
    private static final int COPIES_OF_A_MESSAGE = 2;

    private static final int SENT_ENTRY_OVERHEAD_BYTES = 128;
    private static final int INDEX_BYTES_OF_AN_ENTRY = 5;
    private static final int INDEX_BYTES_OF_A_SEGMENT = 640;

    /** Until a log is open, Ratis has its own index of it. */
    private static final int OPENING_BYTES_OF_AN_ENTRY = 256;

    private static final Duration LONGEST_WAIT_TO_OPEN = Duration.ofDays(1);

    private final long bytes;
    private final IntSupplier logs;
    private final Budget openings;
    private final MonotonicClock clock;

    public LogMemory(long bytes, IntSupplier logs, MonotonicClock clock) {
        this.clock = clock;
        this.bytes = bytes;
        this.logs = logs;
        openings = new Budget("logs that are being opened", bytes / 2);
    }

    public long cacheBytes() {
        return Math.min(MOST_CACHED_BYTES, part() / 3);
    }

    /** For a message to a follower, unless it has a single entry. */
    long messageBytes() {
        return Math.min(Groups.MAX_COMMAND_BYTES, part() / 3 / COPIES_OF_A_MESSAGE);
    }

    /** Whether one message may have so many entries, of that size in all. */
    public boolean maySend(int entries, long entriesBytes) {
        return entriesBytes + (long) entries * SENT_ENTRY_OVERHEAD_BYTES <= messageBytes();
    }

    public boolean mayLeaveUnapplied(long entries, int segments) {
        return entries * INDEX_BYTES_OF_AN_ENTRY + (long) segments * INDEX_BYTES_OF_A_SEGMENT <= part() / 6;
    }

    public long mostEntriesForPeers() {
        return part() / 6 / INDEX_BYTES_OF_AN_ENTRY;
    }

    public long mostBytesForPeers() {
        return part() / 6 / INDEX_BYTES_OF_A_SEGMENT * RatisSettings.SEGMENT_BYTES;
    }

    /** Waits for room to open a log of so many entries. A long one is opened alone. */
    Budget.Lease roomToOpen(long entries) throws InterruptedIOException {
        return openings.take(
                        Math.min(entries * OPENING_BYTES_OF_AN_ENTRY, openings.capacityBytes()),
                        Deadline.after(clock, LONGEST_WAIT_TO_OPEN))
                .orElseThrow(() -> new InterruptedIOException("gave up waiting for memory to open a log"));
    }

    private long part() {
        return bytes / Math.max(1, logs.getAsInt());
    }
}
