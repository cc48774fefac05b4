package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ratis.LogMemory;
import dev.driftwood.replication.ratis.LogParity;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.state.DiskReserve;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.SpaceReclaimer;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.DiskLevel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps a log short. Once the state is synced, the entries behind it are needed only by peers that were away, so a
 * bounded tail is kept for them. A longer one is kept while a member that has not been declared lost lacks part of it, so that
 * one which is away, or is being sent the state, then needs only what it has missed. While the disk is short of room it also gives back what it can: the part of that tail
 * which no peer is likely to need, and the space of deleted rows. One thread owns it.
 */
final class LogCompaction {
    private static final int KEPT_ENTRIES = 8192;

    private static final long KEPT_BYTES = 16 << 20;

    private static final int ENTRIES_KEPT_FOR_A_PEER = 16 * KEPT_ENTRIES;
    /** Or twice the state, if that is more. A peer that falls further behind takes data more slowly than it is written. */
    private static final long BYTES_KEPT_FOR_A_PEER = 16 * KEPT_BYTES;

    private static final int FLUSH_AFTER_ENTRIES = KEPT_ENTRIES / 2;
    private static final long FLUSH_AFTER_BYTES = KEPT_BYTES / 4;
    /** So that quiet groups give their write buffers back. */
    private static final Duration FLUSH_AFTER = Duration.ofSeconds(30);

    /** How often it gives space back while the disk is short of room. */
    private static final Duration ROUND = Duration.ofSeconds(3);

    private record Flush(long index, long appliedBytes) {}

    private final ReplicaDatabase state;
    private final RaftReplica raft;
    private final LogParity parity;
    private final DiskReserve reserve;
    private final LogMemory memory;
    private final SpaceReclaimer deletedRows;
    private final Deque<Flush> flushes = new ArrayDeque<>();
    private Deadline due = Deadline.after(FLUSH_AFTER);
    private Deadline nextRound = Deadline.after(ROUND);
    private long appliedAtLastRound = -1;
    private long expendable = -1;
    private boolean keepsLongerTail;

    LogCompaction(ReplicaDatabase state, RaftReplica raft, LogParity parity, DiskReserve reserve, LogMemory memory) {
        this.memory = memory;
        this.parity = parity;
        this.reserve = reserve;
        this.state = state;
        this.raft = raft;
        this.deletedRows = new SpaceReclaimer(state.files(), reserve::hasRoomFor, MonotonicClock.SYSTEM);
        flushes.add(new Flush(state.applied().getIndex(), 0));
    }

    /** @param hasSlowDisk whether to flush only for a log that has grown long */
    void runIfDue(boolean hasSlowDisk) throws NotApplied {
        raft.dropOutdatedConfigurations();
        long entries = state.applied().getIndex() - flushes.getLast().index;
        long appliedBytes = raft.appliedBytes();
        boolean grown =
                entries >= FLUSH_AFTER_ENTRIES || appliedBytes - flushes.getLast().appliedBytes >= FLUSH_AFTER_BYTES;
        if (entries > 0 && (grown || (due.hasPassed() && !hasSlowDisk))) {
            flushAndTrim();
        }
        raft.trimLogCache();
        if (nextRound.hasPassed()) {
            nextRound = Deadline.after(ROUND);
            if (keepsLongerTail) {
                trim();
            }
            if (reserve.isNear()) {
                reclaim();
            }
            if ((reserve.isNear() || !hasSlowDisk) && !state.bearsDamage()) {
                deletedRows.startIfDue(reserve.isNear());
            }
            appliedAtLastRound = state.applied().getIndex();
        }
    }

    /**
     * A follower has had a whole round to fetch what was applied by the last one, and a leader knows if one has not. A
     * flush takes room, so there is none unless it lets more of the log go.
     */
    private void reclaim() throws NotApplied {
        long unneeded = Math.min(
                appliedAtLastRound,
                state.applied().getIndex() - raft.leadership().lag());
        if (unneeded > expendable) {
            expendable = unneeded;
            flushAndTrim();
        }
    }

    private void flushAndTrim() throws NotApplied {
        long appliedBytes = raft.appliedBytes();
        Applied flushed = state.flush();
        due = Deadline.after(FLUSH_AFTER);
        if (flushed.getIndex() > flushes.getLast().index) {
            flushes.add(new Flush(flushed.getIndex(), appliedBytes));
        }
        parity.dropUpTo(flushed.getIndex());
        raft.noteFlushed(flushed);
        expendable = Math.max(expendable, lastBeforeTailOf(KEPT_ENTRIES, KEPT_BYTES));
        trim();
    }

    private void trim() throws NotApplied {
        long unneeded = raft.firstNeededByPeers(!reserve.isNear()) - 1;
        keepsLongerTail = unneeded < expendable && reserve.level() == DiskLevel.ROOMY;
        long last = keepsLongerTail ? Math.min(expendable, Math.max(unneeded, lastBeforeLongestTail())) : expendable;
        while (flushes.size() > 1 && flushes.getFirst().index < last) {
            flushes.removeFirst();
        }
        raft.dropLogUpTo(Math.min(last, flushes.getLast().index));
    }

    private long lastBeforeLongestTail() throws NotApplied {
        return lastBeforeTailOf(
                Math.clamp(memory.mostEntriesForPeers(), KEPT_ENTRIES, ENTRIES_KEPT_FOR_A_PEER),
                Math.min(
                        memory.mostBytesForPeers(),
                        Math.max(BYTES_KEPT_FOR_A_PEER, 2 * state.files().bytesOnDisk())));
    }

    /** The last entry that must go if no more than this is to be kept behind the last flush. */
    private long lastBeforeTailOf(int entries, long bytes) {
        Flush latest = flushes.getLast();
        return flushes.stream()
                .filter(flush -> latest.appliedBytes - flush.appliedBytes > bytes)
                .mapToLong(Flush::index)
                .reduce(latest.index - entries, Math::max);
    }
}
