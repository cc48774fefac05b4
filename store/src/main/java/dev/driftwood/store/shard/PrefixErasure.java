package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Erase;
import dev.driftwood.store.wire.Erased;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One step of dropping every row that the keys under a prefix have in a shard, but for their tombstones.
 *
 * <p><b>Why no key is missed.</b> It first waits out the staged rows, which may be of saved writes. Content has extents for as long as any
 * version reads it, so it goes through those next, and then through the versions, for the empty objects. It also takes the rows that a split has
 * left behind.
 *
 * <p><b>Why it may stop anywhere.</b> A key's versions go before its extents, and a step that goes on with a key begins with its head again.
 * So no version is ever without its bytes. Expiries and kept deletes that name dropped rows find nothing to do.
 *
 * <p><b>Why a late repeat destroys nothing.</b> A step names how many the shard has taken. So once its sender has had any later answer, it does nothing.
 */
final class PrefixErasure {
    private static final List<ByteString> KINDS =
            List.of(RowKeys.STAGED, RowKeys.EXTENTS, RowKeys.HEADS, RowKeys.HISTORY, RowKeys.DELETED);

    private final ShardUpdate shard;
    private final Table table;
    private final Erase command;
    private final ByteString prefix;
    private final Erased.Builder result = Erased.newBuilder();
    private int rowsLeft = ExpiredRowCollector.MAX_ROWS_PER_TICK;

    PrefixErasure(ShardUpdate shard, Erase command) {
        this.shard = shard;
        this.table = shard.table();
        this.command = command;
        this.prefix = command.getDelete().getNameBytes();
    }

    Erased.Builder step() {
        if (command.getSteps() != shard.state().getEraseSteps()) {
            return result.setSteps(shard.state().getEraseSteps()).setFrom(command.getFrom());
        }
        shard.state().setEraseSteps(command.getSteps() + 1);
        result.setSteps(command.getSteps() + 1);
        Optional<ByteString> row =
                command.getFrom().isEmpty() ? rowAfter(KINDS.getFirst()) : Optional.of(command.getFrom());
        while (row.isPresent() && erase(RowKeys.nameIn(row.get()))) {
            row = rowAfter(row.get());
        }
        return row.isPresent()
                ? result.setFrom(row.get())
                : result.setLastHash(shard.context().range().last());
    }

    private Optional<ByteString> rowAfter(ByteString row) {
        ByteString from = row.concat(RowKeys.LOWEST);
        for (ByteString kind : KINDS.subList(KINDS.indexOf(row.substring(0, 1)), KINDS.size())) {
            Optional<ByteString> next = firstRow(kind, row.startsWith(kind) ? from : kind);
            if (next.isPresent()) {
                return next;
            }
        }
        return Optional.empty();
    }

    private Optional<ByteString> firstRow(ByteString kind, ByteString from) {
        if (kind.equals(RowKeys.EXTENTS)) {
            return firstExtent(from);
        } else if (kind.equals(RowKeys.HISTORY)) {
            return firstUnder(RowKeys.historyUnder(prefix), from);
        }
        return firstUnder(kind.equals(RowKeys.DELETED) ? RowKeys.deletedUnder(prefix) : kind.concat(prefix), from);
    }

    /** Extents are sorted by the lengths of their names first, so it seeks the prefix in each length. */
    private Optional<ByteString> firstExtent(ByteString from) {
        Optional<ByteString> row = firstUnder(RowKeys.EXTENTS, from);
        while (row.isPresent() && !RowKeys.nameIn(row.get()).startsWith(prefix)) {
            ByteString name = RowKeys.nameIn(row.get());
            int length = name.size() + (ShardView.ORDER.compare(name, prefix) < 0 ? 0 : 1);
            row = firstUnder(RowKeys.EXTENTS, RowKeys.extentsUnder(Math.max(length, prefix.size()), prefix));
        }
        return row;
    }

    private Optional<ByteString> firstUnder(ByteString start, ByteString from) {
        var rows = ShardView.rowsFrom(table, start, from).iterator();
        return rows.hasNext() ? Optional.of(rows.next().key()) : Optional.empty();
    }

    /** Returns false if the step ends first. */
    private boolean erase(ByteString name) {
        boolean isOwn = shard.owns(name);
        result.setIsBlocked(isOwn && shard.rows().on(name).getRowsCount() > 0);
        if (result.getIsBlocked() || !spend()) {
            return false;
        }
        boolean hasHead = table.get(RowKeys.head(name)).isPresent();
        if (isOwn
                && (hasHead
                        || firstUnder(RowKeys.historyOf(name), ByteString.EMPTY).isPresent())) {
            result.setObjects(result.getObjects() + (hasHead ? 1 : 0));
            var _ = new KeyChange(
                            shard,
                            command.getDelete().toBuilder().setNameBytes(name).build())
                    .perform();
        }
        table.delete(RowKeys.head(name));
        table.delete(RowKeys.nullVersion(name));
        Consumer<TableView.Entry> drop = row -> table.delete(row.key());
        Consumer<TableView.Entry> dropVersion =
                drop.andThen(_ -> result.setOtherVersions(result.getOtherVersions() + (isOwn ? 1 : 0)));
        return forEach(RowKeys.historyOf(name), dropVersion)
                && forEach(RowKeys.deletedOf(name), dropVersion)
                && forEach(RowKeys.replacedOf(name), drop)
                && forEach(RowKeys.pinsOf(name), drop)
                && forEach(
                        RowKeys.extentsUnder(name.size(), name), new ExtentChain(table, shard.state(), name, 0)::drop);
    }

    private boolean forEach(ByteString start, Consumer<TableView.Entry> action) {
        for (var row : table.scanPrefix(start)) {
            if (!spend()) {
                return false;
            }
            action.accept(row);
        }
        return true;
    }

    private boolean spend() {
        return rowsLeft-- > 0 && !table.isEntryFull();
    }
}
