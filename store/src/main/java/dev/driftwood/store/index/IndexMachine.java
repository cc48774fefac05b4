package dev.driftwood.store.index;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.wire.IndexCommand;
import dev.driftwood.store.wire.IndexEntry;
import dev.driftwood.store.wire.IndexId;
import dev.driftwood.store.wire.IndexQuery;
import dev.driftwood.store.wire.RangeAddress;
import dev.driftwood.store.wire.RangeHeader;
import dev.driftwood.store.wire.RangeReply;
import java.util.List;
import java.util.Optional;

/** Keeps the ranges of indexes whose ids are among a shard's hashes. {@link RangeList} says how they work together. */
public final class IndexMachine implements ReplicatedMachine {
    public static final MachineId ID = new MachineId(9);

    /** About a page of usual names. Half of it moves in one command. */
    static final int MAX_RANGE_BYTES = 96 << 10;

    /** Bounds how long collection holds up the writes behind it. */
    private static final int ROWS_COLLECTED_AT_ONCE = 512;

    private final int maxRangeBytes;

    public IndexMachine() {
        this(MAX_RANGE_BYTES);
    }

    /** @param maxRangeBytes above which a range splits. It must be the same on every replica */
    public IndexMachine(int maxRangeBytes) {
        this.maxRangeBytes = maxRangeBytes;
    }

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString encoded, Table table, ApplyContext context) {
        IndexCommand command = RowDecoder.parse(encoded, IndexCommand.parser());
        if (command.hasCollect()) {
            collect(command.getCollect().getDroppedList(), table, context.range());
            return ByteString.EMPTY;
        }
        var range = new RangeView(table, command.getRange());
        Optional<RangeHeader> header = range.header();
        if (range.isUnreliable(context) || (header.isEmpty() && !command.hasCreate())) {
            return ByteString.EMPTY;
        }
        IndexCommand.Create create = command.getCreate();
        var change = new RangeChange(table, command.getRange(), header.orElse(create.getHeader()), maxRangeBytes);
        return (header.isEmpty() ? change.create(create.getEntriesList()) : change.apply(command)).toByteString();
    }

    @Override
    public ByteString query(ByteString encoded, TableView table, ApplyContext context) {
        IndexQuery query = RowDecoder.parse(encoded, IndexQuery.parser());
        var range = new RangeView(table, query.getRange());
        Optional<RangeHeader> header = range.header();
        if (range.isUnreliable(context) || header.isEmpty()) {
            return ByteString.EMPTY;
        }
        List<IndexEntry> entries = switch (query.getKindCase()) {
            case READ -> range.read(query.getRead());
            case LAST_BELOW -> range.lastBelow(query.getLastBelow()).stream().toList();
            case KIND_NOT_SET -> throw new IllegalArgumentException("a query from a newer version");
        };
        return RangeReply.newBuilder()
                .setHeader(header.get())
                .addAllEntries(entries)
                .build()
                .toByteString();
    }

    @Override
    public void narrow(Table table, ApplyContext context) {
        // A split in a log of V37 must write nothing here, and finds no range.
        if (IndexRows.firstRangeFrom(IndexRows.RANGES, table).isPresent()) {
            table.put(IndexRows.COLLECT_FROM, IndexRows.RANGES);
        }
    }

    private static void collect(List<IndexId> dropped, Table table, HashRange own) {
        for (IndexId index : dropped) {
            table.put(IndexRows.dropped(index), ByteString.EMPTY);
            table.put(IndexRows.COLLECT_FROM, IndexRows.RANGES);
        }
        for (int left = ROWS_COLLECTED_AT_ONCE; left > 0 && !table.isEntryFull(); left--) {
            Optional<RangeAddress> range =
                    table.get(IndexRows.COLLECT_FROM).flatMap(from -> IndexRows.firstRangeFrom(from, table));
            if (range.isEmpty()) {
                table.delete(IndexRows.COLLECT_FROM);
                return;
            }
            ByteString rows = IndexRows.header(range.get());
            if (!own.contains(new KeyHash(range.get().getId()))
                    || table.get(IndexRows.dropped(range.get().getIndex())).isPresent()) {
                for (var row : table.scanPrefix(rows)) {
                    if (left-- == 0) {
                        return;
                    }
                    table.delete(row.key());
                }
            }
            table.put(IndexRows.COLLECT_FROM, TableView.endOf(rows));
        }
    }
}
