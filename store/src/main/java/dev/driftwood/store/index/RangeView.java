package dev.driftwood.store.index;

import static dev.driftwood.store.shard.ShardView.ORDER;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.shard.CommonPrefixRollUp;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.wire.IndexEntry;
import dev.driftwood.store.wire.IndexQuery;
import dev.driftwood.store.wire.RangeAddress;
import dev.driftwood.store.wire.RangeHeader;
import dev.driftwood.store.wire.RangeHeaderOrBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** One range of an index, in one state of its shard. */
final class RangeView {
    private final TableView table;
    private final RangeAddress address;
    private final ByteString headerKey;

    RangeView(TableView table, RangeAddress address) {
        this.table = table;
        this.address = address;
        this.headerKey = IndexRows.header(address);
    }

    static boolean covers(RangeHeaderOrBuilder range, ByteString name) {
        return ORDER.compare(range.getLow(), name) < 0
                && (!range.hasNext() || ORDER.compare(name, range.getNext().getLow()) <= 0);
    }

    /** Whether the shard may lack rows that it once confirmed. */
    boolean isUnreliable(ApplyContext context) {
        return RecoveryEpoch.of(context.index()).revival() > address.getRevival()
                || table.get(IndexRows.dropped(address.getIndex())).isPresent();
    }

    Optional<RangeHeader> header() {
        return table.get(headerKey)
                .map(row -> RowDecoder.parse(row, RangeHeader.parser()))
                .or(() -> Optional.of(RangeHeader.getDefaultInstance()).filter(_ -> RangeIds.isFirst(address.getId())));
    }

    List<IndexEntry> read(IndexQuery.Read read) {
        var rollUp = new CommonPrefixRollUp(read.getPrefix(), read.getDelimiter());
        List<IndexEntry> entries = new ArrayList<>();
        Iterator<TableView.Entry> rows = rowsBetween(read.getFrom(), rollUp.end());
        while (entries.size() < read.getLimit() && rows.hasNext()) {
            entries.add(entryIn(rows.next()));
            ByteString name = entries.getLast().getName();
            if (rollUp.commonPrefixOf(name).isPresent()) {
                rows = rowsBetween(rollUp.firstAfter(name), rollUp.end());
            }
        }
        return entries;
    }

    Optional<IndexEntry> lastBelow(ByteString name) {
        return table.floor(headerKey.concat(justBelow(name)))
                .filter(row -> row.key().startsWith(headerKey) && row.key().size() > headerKey.size())
                .map(this::entryIn);
    }

    /** No text lies between this and the name, since no byte of UTF-8 is 0xFF. */
    private static ByteString justBelow(ByteString name) {
        ByteString start = name.substring(0, name.size() - 1);
        byte last = name.byteAt(start.size());
        return last == 0 ? start : start.concat(ByteString.copyFrom(new byte[] {(byte) (last - 1), (byte) 0xFF}));
    }

    private Iterator<TableView.Entry> rowsBetween(ByteString from, ByteString end) {
        return ORDER.compare(from, end) < 0
                ? table.scan(headerKey.concat(from), headerKey.concat(end)).iterator()
                : Collections.emptyIterator();
    }

    private IndexEntry entryIn(TableView.Entry row) {
        return IndexEntry.newBuilder()
                .setName(row.key().substring(headerKey.size()))
                .setValue(IndexRows.decode(row.value()))
                .build();
    }
}
