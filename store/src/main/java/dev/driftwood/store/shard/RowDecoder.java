package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.ShardState;
import java.util.Optional;

/** Decodes what the store itself encoded, so a failure here is a broken invariant and not bad input. */
public final class RowDecoder {
    private RowDecoder() {}

    static ShardState state(TableView table) {
        return get(table, RowKeys.STATE, ShardState.parser()).orElse(ShardState.getDefaultInstance());
    }

    static <T> Optional<T> get(TableView table, ByteString key, Parser<T> parser) {
        return table.get(key).map(bytes -> parse(bytes, parser));
    }

    static long number(TableView table, ByteString key, long ifAbsent) {
        return table.get(key).map(RowKeys::lastNumber).orElse(ifAbsent);
    }

    public static <T> T parse(ByteString bytes, Parser<T> parser) {
        return Messages.parseInPlace(parser, bytes);
    }
}
