package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Reservation;
import dev.driftwood.store.wire.RoundName;
import dev.driftwood.store.wire.RowNote;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The rows and reservations in a shard's table. A row names its files as an extent does, so they are repaired, moved and kept
 * from collection in the same way, and the extents take them over as they are.
 */
final class StagedRows {
    private final Table table;
    private final ShardState.Builder state;

    StagedRows(Table table, ShardState.Builder state) {
        this.table = table;
        this.state = state;
    }

    KeyRows on(ByteString name) {
        return state.getStagedKeys() == 0 ? KeyRows.getDefaultInstance() : read(table, name);
    }

    static KeyRows read(TableView table, ByteString name) {
        return RowDecoder.get(table, RowKeys.staged(name), KeyRows.parser()).orElse(KeyRows.getDefaultInstance());
    }

    Optional<RowNote> find(ByteString name, RoundName transaction) {
        return on(name).getRowsList().stream()
                .filter(row -> row.getRound().equals(transaction))
                .findFirst();
    }

    void add(RoundName transaction, Write write) {
        List<Content> kept = ContentReferences.piecesOf(write).stream()
                .map(piece -> ContentReferences.retain(table, state, piece))
                .toList();
        Write stored = kept.isEmpty()
                ? write
                : ContentReferences.setPieces(write.toBuilder(), kept).build();
        long serial = takeSerial();
        table.put(RowKeys.stagedWrite(serial), stored.toByteString());
        change(
                write.getNameBytes(),
                rows -> rows.addRows(RowNote.newBuilder()
                        .setSerial(serial)
                        .setRound(transaction)
                        .setHoldsReaders(write.getHoldsReaders())
                        .setKind(StagedRowConflicts.kindOf(write))
                        .setAppendedBytes(write.hasAppend() ? ContentReferences.sizeOf(write) : 0)));
    }

    /** Removes the row, and hands its content to the caller. */
    Write take(ByteString name, RowNote row) {
        ByteString key = RowKeys.stagedWrite(row.getSerial());
        Write write = RowDecoder.get(table, key, Write.parser()).orElseThrow();
        table.delete(key);
        change(name, rows -> rows.removeRows(rows.getRowsList().indexOf(row)));
        return write;
    }

    void drop(ByteString name, RowNote row) {
        ContentReferences.piecesOf(take(name, row)).forEach(piece -> ContentReferences.release(table, piece));
    }

    void reserve(Reservation reservation) {
        change(
                reservation.getNameBytes(),
                rows -> rows.setReservedFor(reservation.getHolder())
                        .setReservedAtSerial(takeSerial())
                        .setReservationBarsChecks(reservation.getBarsChecks()));
    }

    void unreserve(ByteString name, long holder) {
        if (holder != 0 && on(name).getReservedFor() == holder) {
            change(name, rows -> rows.clearReservedFor().clearReservedAtSerial().clearReservationBarsChecks());
        }
    }

    /** A reservation has served its purpose once a write has passed it. */
    void endReservationPassedBy(Write write) {
        KeyRows staged = on(write.getNameBytes());
        if (StagedRowConflicts.passesReservation(write, staged)) {
            unreserve(write.getNameBytes(), staged.getReservedFor());
        }
    }

    private void change(ByteString name, UnaryOperator<KeyRows.Builder> edit) {
        KeyRows before = on(name);
        KeyRows after = edit.apply(before.toBuilder()).build();
        state.setStagedKeys(state.getStagedKeys()
                + (StagedRowConflicts.isEmpty(before) ? 1 : 0)
                - (StagedRowConflicts.isEmpty(after) ? 1 : 0));
        if (StagedRowConflicts.isEmpty(after)) {
            table.delete(RowKeys.staged(name));
        } else {
            table.put(RowKeys.staged(name), after.toByteString());
        }
    }

    private long takeSerial() {
        return state.setLastSerial(state.getLastSerial() + 1).getLastSerial();
    }
}
