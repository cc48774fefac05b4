package org.apache.ratis.server.raftlog.segmented;

import java.io.IOException;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment.LogRecord;
import org.jspecify.annotations.Nullable;

/** One segment of a log, for Driftwood's {@code LogCachePatch}. It is in this package because Ratis's methods are not public. */
public record SegmentAccess(LogSegment segment) {
    @FunctionalInterface
    public interface Reader {
        LogEntryProto read(SegmentAccess segment, long offset, TermIndex entry) throws IOException;
    }

    public static @Nullable SegmentAccess holding(SegmentedRaftLog log, long index) {
        LogSegment found = log.getRaftLogCache().getSegment(index);
        return found == null ? null : new SegmentAccess(found);
    }

    public static @Nullable SegmentAccess openIn(SegmentedRaftLog log) {
        LogSegment open = log.getRaftLogCache().getOpenSegment();
        return open == null ? null : new SegmentAccess(open);
    }

    public long first() {
        return segment.getStartIndex();
    }

    public long last() {
        return segment.getEndIndex();
    }

    public boolean isOpen() {
        return segment.isOpen();
    }

    public boolean hasCache() {
        return segment.hasCache();
    }

    public long cachedBytes() {
        return segment.getTotalCacheSize();
    }

    public void uncache(long index) {
        LogRecord cached = segment.getLogRecord(index);
        if (cached != null) {
            segment.removeEntryCache(cached.getTermIndex(), LogSegment.Op.REMOVE_CACHE);
        }
    }

    /** A copy of its index, as {@link PackedRecords}. Nothing may be appended or cut meanwhile. */
    public Object packedIndex() {
        var packed = new PackedRecords(first());
        for (long index = first(), last = last(); index <= last; index++) {
            packed.put(index, Objects.requireNonNull(segment.getLogRecord(index)));
        }
        return packed;
    }

    public static boolean isPacked(Object index) {
        return index instanceof PackedRecords;
    }

    /** What Ratis calls for an entry that is not cached. Unlike its own, it caches nothing. */
    public Object loaderUsing(Reader reader) {
        return segment.new LogEntryLoader(null) {
            @Override
            public LogEntryProto load(LogRecord wanted) throws IOException {
                return reader.read(SegmentAccess.this, wanted.getOffset(), wanted.getTermIndex());
            }
        };
    }
}
