package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import dev.driftwood.replication.ratis.LogMemory;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentAccess;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a log within its share of the {@link LogMemory}. Ratis 3.3.0 holds on the heap every entry that a follower has yet to
 * apply, two whole segments or more, and a large record for each entry on the disk. Here a log caches only its latest entries,
 * reads any other from its file when it is wanted, and packs those records. Thread-safe.
 *
 * <p>Why this is safe: an entry leaves the cache only once it is synced, and one that is read back has its checksum, term and index
 * checked. Entries that replace others go to a new segment, so a segment's entries never change. Ratis makes an entry's context
 * again if it finds none.
 */
public final class LogCachePatch {
    private static final Field RECORDS = field(LogSegment.class, "records");
    private static final Field INDEX = field(RECORDS.getType(), "map");
    private static final Field LOADER = field(LogSegment.class, "cacheLoader");
    private static final Field CACHE = field(LogSegment.class, "entryCache");
    private static final Method CONTEXTS = method(inner("RaftServerImpl"), "getTransactionManager");
    private static final Method FORGET_CONTEXT = method(inner("TransactionManager"), "remove", TermIndex.class);

    /** The objects that a cached entry takes beside its bytes. */
    private static final int CACHED_ENTRY_OVERHEAD_BYTES = 400;

    private final RaftServer.Division division;
    private final SegmentedRaftLog log;
    private final SegmentAccess.Reader reader;
    private final LogMemory memory;
    private final ReentrantLock lock = new ReentrantLock();

    /** The segments that may have cached entries, and those that may have entries to apply. The oldest is first. */
    private final Deque<Tail> cached = new ArrayDeque<>();

    private final Deque<SegmentAccess> unapplied = new ArrayDeque<>();

    /** The entries of a segment from that one on. */
    private static final class Tail {
        final SegmentAccess segment;
        long first;

        Tail(SegmentAccess segment) {
            this.segment = segment;
            first = segment.first();
        }

        long bytes() {
            return segment.cachedBytes() + Math.max(0, segment.last() - first + 1) * CACHED_ENTRY_OVERHEAD_BYTES;
        }
    }

    /** The log has just been opened, so all of it is on the disk. */
    public LogCachePatch(RaftServer.Division division, SegmentAccess.Reader reader, LogMemory memory) {
        this.division = division;
        this.log = (SegmentedRaftLog) division.getRaftLog();
        this.reader = reader;
        this.memory = memory;
        StuckClosePatch.cacheEvictionOf(division).close();
        adoptNewSegments();
        shrinkTo(0, log.getFlushIndex());
    }

    /** Lets go of what Ratis keeps until it has applied these entries, which a follower has just been given. */
    public void forgetContextsOf(List<LogEntryProto> entries) {
        Object contexts = call(CONTEXTS, division);
        entries.forEach(entry -> call(FORGET_CONTEXT, contexts, TermIndex.valueOf(entry)));
    }

    /** @param synced an entry that is on the disk with all before it, and is not being replaced */
    public void trim(long synced) {
        lock.lock();
        try {
            SegmentAccess open = SegmentAccess.openIn(log);
            if (open != null && !isAdopted(open)) {
                adoptNewSegments();
            }
            shrinkTo(memory.cacheBytes(), synced);
            forgetAppliedSegments();
        } finally {
            lock.unlock();
        }
    }

    /** Whether the log should take no entries until more are applied. Applying what is committed always ends that. */
    public boolean isBacklogFull() {
        long entries = log.getLastCommittedIndex() - division.getInfo().getLastAppliedIndex();
        lock.lock();
        try {
            forgetAppliedSegments();
            return entries > 0 && !memory.mayLeaveUnapplied(entries, unapplied.size());
        } finally {
            lock.unlock();
        }
    }

    public long cachedBytes() {
        lock.lock();
        try {
            return cached.stream().mapToLong(Tail::bytes).sum();
        } finally {
            lock.unlock();
        }
    }

    private void forgetAppliedSegments() {
        long applied = division.getInfo().getLastAppliedIndex();
        while (unapplied.size() > 1 && unapplied.getFirst().last() <= applied) {
            unapplied.removeFirst();
        }
    }

    private void shrinkTo(long mostBytes, long synced) {
        long excess = cachedBytes() - mostBytes;
        while (excess > 0 && !cached.isEmpty()) {
            Tail oldest = cached.getFirst();
            // Once it is closed, it gains no entry.
            boolean isClosed = !oldest.segment.isOpen();
            long before = oldest.bytes();
            if (oldest.first <= Math.min(synced, oldest.segment.last())) {
                oldest.segment.uncache(oldest.first++);
                excess -= before - oldest.bytes();
            } else if (isClosed && oldest.first > oldest.segment.last()) {
                // A map's table never shrinks.
                write(CACHE, oldest.segment.segment(), new ConcurrentHashMap<>());
                cached.removeFirst();
            } else {
                return;
            }
        }
    }

    private void adoptNewSegments() {
        var adopted = new ArrayDeque<SegmentAccess>();
        try (var _ = log.writeLock()) {
            for (SegmentAccess segment = lastSegment();
                    segment != null && !isAdopted(segment);
                    segment = SegmentAccess.holding(log, segment.first() - 1)) {
                // Ratis holds this monitor while it loads a segment.
                synchronized (segment.segment()) {
                    write(LOADER, segment.segment(), segment.loaderUsing(reader));
                    write(INDEX, read(RECORDS, segment.segment()), segment.packedIndex());
                }
                adopted.addFirst(segment);
            }
        }
        unapplied.addAll(adopted);
        adopted.stream().filter(SegmentAccess::hasCache).map(Tail::new).forEach(cached::add);
    }

    private @Nullable SegmentAccess lastSegment() {
        SegmentAccess open = SegmentAccess.openIn(log);
        return open != null || !log.isOpened() ? open : SegmentAccess.holding(log, log.getNextIndex() - 1);
    }

    private static boolean isAdopted(SegmentAccess segment) {
        return SegmentAccess.isPacked(read(INDEX, read(RECORDS, segment.segment())));
    }
}
