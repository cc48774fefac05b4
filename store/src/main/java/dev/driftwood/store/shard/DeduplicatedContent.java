package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Shared;

/** Small contents that a shard keeps once, by their hash, for as long as any extent names them. */
final class DeduplicatedContent {
    private DeduplicatedContent() {}

    static boolean areKept(TableView table, Shared shared) {
        return sharers(table, shared) > 0;
    }

    static boolean areLost(TableView table, Shared shared) {
        var rows = table.scanPrefix(RowKeys.sharedBytes(shared.getSha256())).iterator();
        return rows.hasNext() && rows.next().hasLostValue();
    }

    static ByteString read(TableView table, Shared shared) {
        return table.get(RowKeys.sharedBytes(shared.getSha256())).orElseThrow();
    }

    /** Returns what an extent keeps. If {@code shared} has no bytes, they must be kept already. */
    static Shared retain(Table table, Shared shared) {
        long sharers = sharers(table, shared);
        // The bytes that are kept may have rotted.
        if (sharers == 0 || (!shared.getBytes().isEmpty() && !table.isCommandFromV40OrEarlier())) {
            table.put(RowKeys.sharedBytes(shared.getSha256()), shared.getBytes());
        } else {
            table.relyOn(RowKeys.sharedBytes(shared.getSha256()));
        }
        table.put(RowKeys.sharers(shared.getSha256()), RowKeys.number(sharers + 1));
        return shared.toBuilder().clearBytes().build();
    }

    static void release(Table table, Shared shared) {
        long others = sharers(table, shared) - 1;
        if (others > 0) {
            table.put(RowKeys.sharers(shared.getSha256()), RowKeys.number(others));
        } else {
            table.delete(RowKeys.sharers(shared.getSha256()));
            table.delete(RowKeys.sharedBytes(shared.getSha256()));
        }
    }

    private static long sharers(TableView table, Shared shared) {
        return RowDecoder.number(table, RowKeys.sharers(shared.getSha256()), 0);
    }
}
