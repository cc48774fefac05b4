package dev.driftwood.store.index;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.store.shard.CommonPrefixRollUp;
import dev.driftwood.store.wire.IndexCommand;
import dev.driftwood.store.wire.IndexEntry;
import dev.driftwood.store.wire.IndexQuery;
import dev.driftwood.store.wire.RangeAddress;
import dev.driftwood.store.wire.RangeHeader;
import dev.driftwood.store.wire.RangeLink;
import dev.driftwood.store.wire.RangeReply;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** What one command does to one range. Every command may be repeated, or arrive late. */
final class RangeChange {
    /** What an entry counts for beside its name. */
    static final int ENTRY_OVERHEAD_BYTES = 16;

    private final Table table;
    private final RangeAddress address;
    private final ByteString headerKey;
    private final RangeHeader.Builder header;
    private final int maxBytes;
    private int taken;

    RangeChange(Table table, RangeAddress address, RangeHeader header, int maxBytes) {
        this.table = table;
        this.address = address;
        this.headerKey = IndexRows.header(address);
        this.header = header.toBuilder();
        this.maxBytes = maxBytes;
    }

    static int bytesOf(IndexEntry entry) {
        return entry.getName().size() + ENTRY_OVERHEAD_BYTES;
    }

    RangeReply create(List<IndexEntry> entries) {
        take(entries, this::add);
        return save();
    }

    RangeReply apply(IndexCommand command) {
        if (header.hasSplittingTo()) {
            if (command.getFinishSplit() == header.getSplittingTo().getId()) {
                finishSplit();
            }
        } else if (!header.getIsRetired()) {
            change(command);
        }
        return save();
    }

    private void change(IndexCommand command) {
        switch (command.getKindCase()) {
            case ADD -> {
                take(command.getAdd().getEntriesList(), this::add);
                if (header.getBytes() > maxBytes) {
                    beginSplit();
                }
            }
            case REMOVE -> {
                take(command.getRemove().getEntriesList(), this::remove);
                header.setIsRetired(header.getBytes() == 0 && !RangeIds.isFirst(address.getId()));
            }
            case UNLINK -> unlink(command.getUnlink());
            case CREATE, FINISH_SPLIT -> {}
            case COLLECT, KIND_NOT_SET -> throw new IllegalStateException("a command from a newer version: upgrade");
        }
    }

    private void take(List<IndexEntry> entries, Consumer<IndexEntry> action) {
        while (taken < entries.size()
                && RangeView.covers(header, entries.get(taken).getName())) {
            action.accept(entries.get(taken++));
        }
    }

    private void add(IndexEntry entry) {
        Optional<Long> value = valueOf(entry);
        if (value.isEmpty()) {
            header.setBytes(header.getBytes() + bytesOf(entry));
        }
        if (value.isEmpty() || value.get() < entry.getValue()) {
            table.put(headerKey.concat(entry.getName()), IndexRows.encode(entry.getValue()));
        }
    }

    private void remove(IndexEntry entry) {
        if (valueOf(entry).filter(value -> value <= entry.getValue()).isPresent()) {
            delete(entry);
        }
    }

    private void delete(IndexEntry entry) {
        table.delete(headerKey.concat(entry.getName()));
        header.setBytes(header.getBytes() - bytesOf(entry));
    }

    private Optional<Long> valueOf(IndexEntry entry) {
        return table.get(headerKey.concat(entry.getName())).map(IndexRows::decode);
    }

    private void beginSplit() {
        List<IndexEntry> all = entriesAbove(header.getLow());
        if (all.size() > 1) {
            header.setSplits(header.getSplits() + 1)
                    .setSplittingTo(RangeLink.newBuilder()
                            .setLow(all.get(all.size() / 2 - 1).getName())
                            .setId(RangeIds.childOf(address.getId(), header.getSplits())));
        }
    }

    private void finishSplit() {
        entriesAbove(header.getSplittingTo().getLow()).forEach(this::delete);
        header.setNext(header.getSplittingTo()).clearSplittingTo();
    }

    static IndexQuery.Read allAbove(ByteString name) {
        return IndexQuery.Read.newBuilder()
                .setFrom(CommonPrefixRollUp.successorOf(name))
                .setLimit(Integer.MAX_VALUE)
                .build();
    }

    private List<IndexEntry> entriesAbove(ByteString name) {
        return new RangeView(table, address).read(allAbove(name));
    }

    private void unlink(IndexCommand.Unlink unlink) {
        if (header.getNext().getId() == unlink.getRetired()) {
            header.clearNext();
            if (unlink.hasItsNext()) {
                header.setNext(unlink.getItsNext());
            }
        }
    }

    private RangeReply save() {
        table.put(headerKey, header.build().toByteString());
        return RangeReply.newBuilder().setHeader(header).setTaken(taken).build();
    }
}
