package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Result;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Applies a numbered write at most once, and remembers only those that someone may still ask about.
 *
 * <p><b>Why it is safe.</b> A write and the memory of its result are one command, so no state has one without the
 * other. A result is forgotten only when the writer's mark passes it, in the command that records the mark; marks never
 * fall, and a write below the mark is refused. So from its first result on, an id is always either remembered or
 * refused, and neither runs the write. No clock takes part. It keeps keys that begin with {@code m} and {@code w}.
 */
public final class WriteDeduplicator {
    private WriteDeduplicator() {}

    /** The result that {@code id} has; if it has none, the result of running {@code write} now. */
    public static WriteResult apply(Table table, WriteId id, long mark, Supplier<WriteResult> write) {
        return recall(table, id, mark).orElseGet(() -> remember(table, id, write.get()));
    }

    /** The result that {@code id} has; if it has none, it is barred for ever. */
    public static WriteResult settle(Table table, WriteId id, long mark) {
        return apply(table, id, mark, WriteResult.Barred::new);
    }

    static Optional<WriteResult> recall(Table table, WriteId id, long mark) {
        if (id.sequence() < raiseMark(table, id.writer(), mark)) {
            return Optional.of(new WriteResult.Forgotten());
        }
        return RowDecoder.get(table, keyOf(id), Result.parser()).map(WriteResultCodec::decode);
    }

    /** The result that {@code id} has now, if any. */
    static Optional<WriteResult> find(TableView table, WriteId id) {
        return id.sequence() < RowDecoder.number(table, RowKeys.mark(id.writer()), 0)
                ? Optional.of(new WriteResult.Forgotten())
                : RowDecoder.get(table, keyOf(id), Result.parser()).map(WriteResultCodec::decode);
    }

    static WriteResult remember(Table table, WriteId id, WriteResult result) {
        table.put(keyOf(id), WriteResultCodec.encode(result).toByteString());
        return result;
    }

    /** A transaction has a result for each of its keys, since a split can part them. These are forgotten with its id. */
    static Optional<WriteResult> recallAt(Table table, WriteId transaction, ByteString name) {
        return RowDecoder.get(table, keyOf(transaction, name), Result.parser()).map(WriteResultCodec::decode);
    }

    static WriteResult rememberAt(Table table, WriteId transaction, ByteString name, WriteResult result) {
        table.put(keyOf(transaction, name), WriteResultCodec.encode(result).toByteString());
        return result;
    }

    /** Returns the writer's mark. With much to forget it rises only part of the way, and later writes take it further. */
    private static long raiseMark(Table table, long writer, long mark) {
        long known = RowDecoder.number(table, RowKeys.mark(writer), 0);
        if (mark <= known) {
            return known;
        }
        long reached = mark;
        long forgetting = known;
        for (var settled : table.scan(RowKeys.write(writer, known, 0), RowKeys.write(writer, mark, 0))) {
            long sequence = RowKeys.sequenceOfWrite(settled.key());
            if (sequence != forgetting && table.isEntryFull()) {
                reached = sequence;
                break;
            }
            forgetting = sequence;
            table.delete(settled.key());
        }
        table.put(RowKeys.mark(writer), RowKeys.number(reached));
        return reached;
    }

    private static ByteString keyOf(WriteId id) {
        return RowKeys.write(id.writer(), id.sequence(), id.step());
    }

    private static ByteString keyOf(WriteId transaction, ByteString name) {
        return keyOf(transaction)
                .concat(ByteString.copyFrom(HashAlgorithm.SHA_256.begin().digest(name.toByteArray())));
    }
}
