package org.apache.ratis.server.raftlog.segmented;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.segmented.LogSegment.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * A segment's index, in four bytes for each entry. Ratis's own takes over two hundred. It takes the place of that map, of which
 * Ratis 3.3.0 calls only the methods here. Thread-safe.
 */
@SuppressWarnings("serial")
final class PackedRecords extends ConcurrentSkipListMap<Long, LogRecord> {
    private static final int LEAST_CAPACITY = 8;

    private final long first;

    /** An empty entry for each run that has one term and one kind, by the place at which that run begins. */
    private final NavigableMap<Integer, LogEntryProto> runs = new TreeMap<>();

    private int[] offsets = new int[0];
    private int count;

    /** Most look-ups are for this one. */
    private @Nullable LogRecord last;

    PackedRecords(long first) {
        this.first = first;
    }

    @Override
    public synchronized int size() {
        return count;
    }

    @Override
    public synchronized @Nullable LogRecord get(Object index) {
        long place = (Long) index - first;
        if (place < 0 || place >= count) {
            return null;
        }
        return place == count - 1 ? last : recordAt((int) place);
    }

    @Override
    public synchronized Map.@Nullable Entry<Long, LogRecord> firstEntry() {
        return count == 0 ? null : Map.entry(first, recordAt(0));
    }

    @Override
    public synchronized Map.@Nullable Entry<Long, LogRecord> lastEntry() {
        return last == null ? null : Map.entry(first + count - 1, last);
    }

    @Override
    public synchronized @Nullable LogRecord put(Long index, LogRecord added) {
        if (index != first + count) {
            throw new IllegalStateException("entry " + index + " does not follow " + (first + count - 1));
        }
        LogEntryHeader header = added.getLogEntryHeader();
        if (last == null
                || last.getLogEntryHeader().getTerm() != header.getTerm()
                || last.getLogEntryHeader().getLogEntryBodyCase() != header.getLogEntryBodyCase()) {
            runs.put(count, emptyEntryLike(header));
        }
        if (count == offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(LEAST_CAPACITY, count + count / 4));
        }
        offsets[count++] = Math.toIntExact(added.getOffset());
        last = added;
        return null;
    }

    @Override
    public synchronized Map.@Nullable Entry<Long, LogRecord> pollLastEntry() {
        Map.Entry<Long, LogRecord> removed = lastEntry();
        if (removed != null) {
            runs.remove(--count);
            last = count == 0 ? null : recordAt(count - 1);
        }
        return removed;
    }

    @Override
    public synchronized void clear() {
        runs.clear();
        count = 0;
        last = null;
    }

    private LogRecord recordAt(int place) {
        LogEntryProto like = Objects.requireNonNull(runs.floorEntry(place)).getValue();
        return new LogRecord(
                offsets[place], like.toBuilder().setIndex(first + place).build());
    }

    private static LogEntryProto emptyEntryLike(LogEntryHeader header) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(header.getTerm());
        switch (header.getLogEntryBodyCase()) {
            case STATEMACHINELOGENTRY -> entry.setStateMachineLogEntry(entry.getStateMachineLogEntry());
            case CONFIGURATIONENTRY -> entry.setConfigurationEntry(entry.getConfigurationEntry());
            case METADATAENTRY -> entry.setMetadataEntry(entry.getMetadataEntry());
            case LOGENTRYBODY_NOT_SET -> {}
        }
        return entry.build();
    }
}
