package dev.driftwood.store.shard;

import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Precondition;
import dev.driftwood.store.wire.RoundName;
import dev.driftwood.store.wire.RoundRows;
import dev.driftwood.store.wire.RowNote;
import dev.driftwood.store.wire.RowNote.Kind;
import dev.driftwood.store.wire.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Which staged rows concern whom. */
public final class StagedRowConflicts {
    /** Bounds the note that each of them rewrites, and the homes that a reader must ask. */
    private static final int MAX_ROWS_PER_KEY = 256;

    private StagedRowConflicts() {}

    static Kind kindOf(Write write) {
        if (write.getCheck()) {
            return Kind.CHECK;
        }
        boolean isBlind =
                !write.hasExpected() && write.getPrecondition().getKindCase() == Precondition.KindCase.KIND_NOT_SET;
        return write.hasAppend() && isBlind ? Kind.BLIND_APPEND : Kind.WRITE;
    }

    /**
     * Only checks may share a key. Rows are applied in any order, so appends that shared one would not land in the order of their commits.
     *
     * @param isFromV40 whether blind appends share it all the same
     */
    static Optional<KeyRows> inTheWayOf(Write write, KeyRows staged, boolean isFromV40) {
        Kind kind = kindOf(write);
        boolean mayShare = kind == Kind.CHECK || (kind == Kind.BLIND_APPEND && isFromV40);
        KeyRows.Builder blockers = KeyRows.newBuilder().setName(write.getName());
        staged.getRowsList().stream()
                .filter(row -> !mayShare || kind != row.getKind() || staged.getRowsCount() >= MAX_ROWS_PER_KEY)
                .forEach(blockers::addRows);
        if ((kind != Kind.CHECK || staged.getReservationBarsChecks()) && !passesReservation(write, staged)) {
            blockers.setReservedFor(staged.getReservedFor());
        }
        return Optional.of(blockers.build()).filter(Predicate.not(StagedRowConflicts::isEmpty));
    }

    static boolean passesReservation(Write write, KeyRows staged) {
        return write.getIgnoresReservation() || write.getTurnHolder() == staged.getReservedFor();
    }

    static boolean isEmpty(KeyRows staged) {
        return staged.getRowsCount() == 0 && staged.getReservedFor() == 0;
    }

    static long appendedBytes(KeyRows staged) {
        return staged.getRowsList().stream()
                .mapToLong(RowNote::getAppendedBytes)
                .sum();
    }

    public static KeyRows seenByAReader(KeyRows staged) {
        return only(staged, row -> row.getKind() != Kind.CHECK);
    }

    public static KeyRows only(KeyRows staged, Predicate<RowNote> isWanted) {
        return staged.toBuilder()
                .clearRows()
                .addAllRows(staged.getRowsList().stream().filter(isWanted).toList())
                .build();
    }

    public static List<RoundRows> byTransaction(List<KeyRows> keys) {
        var transactions = new LinkedHashMap<RoundName, RoundRows.Builder>();
        for (KeyRows key : keys) {
            key.getRowsList()
                    .forEach(row -> transactions
                            .computeIfAbsent(
                                    row.getRound(),
                                    transaction -> RoundRows.newBuilder()
                                            .setRound(transaction)
                                            .setHoldsReaders(row.getHoldsReaders()))
                            .addNames(key.getName()));
        }
        return transactions.values().stream().map(RoundRows.Builder::build).toList();
    }
}
