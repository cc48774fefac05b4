package dev.driftwood.invocation.notice;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Notice;
import dev.driftwood.invocation.wire.NoticeLane;
import dev.driftwood.replication.TableView;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Reads one consistent state of a shard's notices. Numbers in its keys are big-endian.
 *
 * <pre>
 *   'l' | lane:8                     NoticeLane
 *   'w' | lane:8 | rank:8 | seed:8   Notice, until it is delivered or given up
 *   'f' | ...                        the {@link FailureIndex} of those whose last post failed
 *   'r' | time:8 | seed:8            Entry, which is posted
 * </pre>
 */
record NoticeTable(TableView view) {
    /** Notices that are due at once are ranked by when their invocations were sent, and the others follow from here on. */
    private static final long FIRST_PAUSED_RANK = 1L << 62;

    static long rankOf(Notice notice) {
        return notice.getDueMillis() == NoticeClock.AT_ONCE
                ? notice.getPosition().getTimeMillis()
                : FIRST_PAUSED_RANK + notice.getDueMillis();
    }

    /** At most so many lanes, from the one that follows this id in the order of their keys, or else from the first. */
    List<NoticeLane> lanes(OptionalLong after, int limit) {
        ByteString from = after.isPresent() ? TableView.endOf(laneKey(after.getAsLong())) : key('l');
        return scan(from, TableView.endOf(key('l')), NoticeLane.parser())
                .limit(limit)
                .toList();
    }

    Optional<NoticeLane> lane(long id) {
        return view.get(laneKey(id)).map(row -> LedgerTable.parse(NoticeLane.parser(), row));
    }

    Stream<Notice> dueAtOnce(NoticeLane lane) {
        return ranked(lane, 0, FIRST_PAUSED_RANK);
    }

    Stream<Notice> paused(NoticeLane lane) {
        return ranked(lane, FIRST_PAUSED_RANK, Long.MAX_VALUE);
    }

    Stream<Notice> dueAgain(NoticeLane lane, long nowMillis) {
        return ranked(lane, FIRST_PAUSED_RANK, FIRST_PAUSED_RANK + nowMillis + 1);
    }

    /** Those from the first rank and before the second, in order. They are read as the stream asks for them. */
    Stream<Notice> ranked(NoticeLane lane, long from, long before) {
        long first = Math.max(from, lane.getFirstRank());
        return first >= before
                ? Stream.empty()
                : scan(key('w', lane.getId(), first), key('w', lane.getId(), before), Notice.parser());
    }

    Optional<Entry> recordOf(Notice notice) {
        return view.get(recordKey(notice)).map(row -> LedgerTable.parse(Entry.parser(), row));
    }

    private <T> Stream<T> scan(ByteString from, ByteString to, Parser<T> parser) {
        return StreamSupport.stream(view.scan(from, to).spliterator(), false)
                .map(row -> LedgerTable.parse(parser, row.value()));
    }

    static ByteString laneKey(long lane) {
        return key('l', lane);
    }

    static ByteString waitingKey(Notice notice) {
        return key('w', notice.getLane(), rankOf(notice), notice.getPosition().getSeed());
    }

    static ByteString recordKey(Notice notice) {
        return key(
                'r', notice.getPosition().getTimeMillis(), notice.getPosition().getSeed());
    }

    private static ByteString key(char kind, long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(1 + numbers.length * Long.BYTES).put((byte) kind);
        LongStream.of(numbers).forEach(key::putLong);
        return ByteString.copyFrom(key.flip());
    }
}
