package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.ChainPins;

/**
 * Counts the {@link KeptDeletes} and the links that read from an {@link ExtentChain}. While there are any, none of its bytes is
 * overwritten, and its expiry is only noted. Whoever takes the last pin from a chain that has expired drops it.
 */
record ExtentChainRefCount(ByteString row, ChainPins pins) {
    static ExtentChainRefCount read(TableView table, ByteString name, long chain) {
        ByteString row = RowKeys.pins(name, chain);
        return new ExtentChainRefCount(
                row, RowDecoder.get(table, row, ChainPins.parser()).orElse(ChainPins.getDefaultInstance()));
    }

    boolean isPinned() {
        return pins.getCount() > 0;
    }

    boolean goesWithItsPin() {
        return pins.getCount() == 1 && pins.getIsExpired();
    }

    void pin(Table table) {
        write(table, pins.toBuilder().setCount(pins.getCount() + 1));
    }

    void unpin(Table table) {
        write(table, pins.toBuilder().setCount(pins.getCount() - 1));
    }

    void noteExpired(Table table) {
        write(table, pins.toBuilder().setIsExpired(true));
    }

    private void write(Table table, ChainPins.Builder changed) {
        if (changed.getCount() > 0) {
            table.put(row, changed.build().toByteString());
        } else {
            table.delete(row);
        }
    }
}
