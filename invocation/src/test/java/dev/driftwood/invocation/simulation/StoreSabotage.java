package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.shard.StagedRowConflicts;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.RowNote;
import dev.driftwood.store.wire.Write;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Makes a real shard behave like one with a {@link Sabotage}, by tampering with its table. {@code RowKeys} has the layout. */
final class StoreSabotage {
    private static final ByteString RESULTS = ByteString.copyFromUtf8("w");

    /** The key of a row's result is longer, since it also names the object. */
    private static final int DIRECT_RESULT_KEY_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

    private StoreSabotage() {}

    static Applied apply(
            Sabotage sabotage, Command command, MemoryTable table, BiFunction<Command, MemoryTable, Applied> machine) {
        if (sabotage == Sabotage.SETTLE_WITHOUT_BARRING && command.hasSettle()) {
            return machine.apply(command, table.copy());
        } else if (sabotage != Sabotage.LET_PLAIN_PUTS_IGNORE_ROWS
                || !command.getWrite().hasTicket()) {
            return machine.apply(command, table);
        }
        ByteString rowsKey = ByteString.copyFromUtf8("p" + command.getWrite().getName());
        Optional<ByteString> rows = table.get(rowsKey);
        table.delete(rowsKey);
        Applied applied = machine.apply(command, table);
        rows.ifPresent(hidden -> table.put(rowsKey, hidden));
        return applied;
    }

    static void afterEntry(Sabotage sabotage, MemoryTable table, ShardView view, Consumer<Command> machine) {
        switch (sabotage) {
            case FORGET_APPLIED_WRITES -> forgetResults(table, key -> key.size() == DIRECT_RESULT_KEY_BYTES);
            case FORGET_APPLIED_ROUNDS -> forgetResults(table, key -> key.size() > DIRECT_RESULT_KEY_BYTES);
            case CHECK_READS_WITHOUT_A_ROW -> dropRows(view, row -> row.getKind() == RowNote.Kind.CHECK, machine);
            default -> {}
        }
    }

    static void afterSplit(Sabotage sabotage, MemoryTable child, ShardView view, Consumer<Command> machine) {
        switch (sabotage) {
            case LEAVE_APPLIED_WRITES_BEHIND -> forgetResults(child, _ -> true);
            case LEAVE_ROWS_BEHIND -> dropRows(view, _ -> true, machine);
            default -> {}
        }
    }

    /** A lock's own key is not written either, since the lock is gone again by the time of the commit. */
    static void encode(Sabotage sabotage, Write.Builder write) {
        if (sabotage == Sabotage.CHECK_ONLY_WRITTEN_KEYS && (write.getCheck() || write.hasDelete())) {
            write.clearExpected().clearVersion();
        }
    }

    private static void forgetResults(MemoryTable table, Predicate<ByteString> isForgotten) {
        for (var result : table.scanPrefix(RESULTS)) {
            if (isForgotten.test(result.key())) {
                table.delete(result.key());
            }
        }
    }

    private static void dropRows(ShardView view, Predicate<RowNote> isDropped, Consumer<Command> machine) {
        StagedRowConflicts.byTransaction(view.stagedKeys().stream()
                        .map(key -> StagedRowConflicts.only(key, isDropped))
                        .toList())
                .forEach(rows ->
                        machine.accept(Command.newBuilder().setDropRows(rows).build()));
    }
}
