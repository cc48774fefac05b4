package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;

/**
 * Ratis 3.3.0 deletes only closed segments, and closes one only when it is full or the term changes, which in a quiet group takes weeks.
 *
 * <p>Why this is safe: the segment is only made to look full, so the next entry closes it in the usual way. Its size is otherwise used for the offset
 * of a further entry, of which it gets none, and a cut sets the size anew from the offset of an earlier one.
 */
public final class SegmentEndPatch {
    private static final Field CACHE = field(SegmentedRaftLog.class, "cache");
    private static final Field FULL_SIZE = field(SegmentedRaftLog.class, "segmentMaxSize");
    private static final Field OPEN_SEGMENT = field(CACHE.getType(), "openSegment");
    private static final Field SIZE = field(LogSegment.class, "totalFileSize");
    private static final Method FIRST = method(LogSegment.class, "getStartIndex");
    private static final Method HAS_ENTRIES = method(LogSegment.class, "hasEntries");

    private SegmentEndPatch() {}

    /** Has the next entry begin a new segment, if the open one has this entry or an earlier one. */
    public static void endSegmentOf(RaftServer.Division division, long index) {
        var log = (SegmentedRaftLog) division.getRaftLog();
        try (var _ = log.writeLock()) {
            Optional.ofNullable(read(OPEN_SEGMENT, read(CACHE, log)))
                    .filter(open -> (boolean) call(HAS_ENTRIES, open) && (long) call(FIRST, open) <= index)
                    .ifPresent(open -> write(SIZE, open, read(FULL_SIZE, log)));
        }
    }
}
