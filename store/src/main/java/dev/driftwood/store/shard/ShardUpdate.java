package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.ShardState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * A shard while it applies one command.
 *
 * @param events counts those that the command has queued
 */
record ShardUpdate(Table table, ShardState.Builder state, ApplyContext context, AtomicLong events) {
    /** Saves the state afterwards, if the work has changed it. */
    static <T> T run(Table table, ApplyContext context, Function<ShardUpdate, T> work) {
        ShardState before = RowDecoder.state(table);
        ShardState.Builder state = before.toBuilder();
        T result = work.apply(new ShardUpdate(table, state, context, new AtomicLong()));
        ShardState after = state.build();
        if (!after.equals(before)) {
            table.put(RowKeys.STATE, after.toByteString());
        }
        return result;
    }

    RecoveryEpoch era() {
        return RecoveryEpoch.of(context.index());
    }

    boolean owns(ByteString name) {
        return context.range().equals(HashRange.ALL) || context.range().contains(KeyHash.of(name.toByteArray()));
    }

    StagedRows rows() {
        return new StagedRows(table, state);
    }
}
