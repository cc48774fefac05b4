package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.DeleteExpiry;
import dev.driftwood.store.wire.Expiry;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.RowNote;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.store.wire.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One tick of a shard's clock: retires tickets, and collects a bounded batch of rows that have aged out. */
final class ExpiredRowCollector {
    /** Bounds how long a tick holds up the writes behind it. */
    static final int MAX_ROWS_PER_TICK = 512;

    /** A holder that is still cramped says so again. One that died must not keep values out of the log for ever. */
    private static final Duration CRAMPED_NOTICE_LIFE = Duration.ofMinutes(5);

    /** The mean time for which the room of a dropped row is expected back. */
    private static final Duration COMPACTION_LAG = Duration.ofMinutes(5);

    private final Table table;
    private final ShardState.Builder state;
    private final HashRange range;
    private int rowsLeft = MAX_ROWS_PER_TICK;

    ExpiredRowCollector(Table table, ShardState.Builder state, HashRange range) {
        this.range = range;
        this.table = table;
        this.state = state;
    }

    /** @return whether more may be due */
    boolean tick(Tick tick) {
        // Two leaders that timed the same stretch must not count it twice.
        if (state.getClock() == tick.getFrom()) {
            state.setClock(tick.getFrom() + tick.getElapsedMillis());
            long dropped = state.getDroppedInlineBytes();
            long lag = COMPACTION_LAG.toMillis();
            state.setDroppedInlineBytes(dropped - Math.ceilDiv(dropped * Math.min(tick.getElapsedMillis(), lag), lag));
        }
        long now = state.getClock();
        if (tick.getStampsVersions() && !state.hasStampingSince()) {
            state.setStampingSince(now);
        }
        state.setTicketsRetiredBefore(Math.max(state.getTicketsRetiredBefore(), now - tick.getTicketLifeMillis()));
        Map.copyOf(state.getCrampedMap()).forEach((holder, since) -> {
            if (now - since > CRAMPED_NOTICE_LIFE.toMillis()) {
                state.removeCramped(holder);
            }
        });
        forgetRetiredTickets();
        forgetMultipartEnds();
        forgetReceipts(tick);
        collectSince(now - tick.getKeepReplacedMillis());
        dropKeptDeletes(tick);
        dropStrays();
        return rowsLeft == 0;
    }

    /** Drops the keys that a split gave to the other half. Their bytes go with them, since a table that is
     * rewritten no longer shares its files with that half's. */
    private void dropStrays() {
        if (state.getStraysFrom().isEmpty() || !dropStrayRows()) {
            return;
        }
        for (ByteString kind : List.of(RowKeys.HEADS, RowKeys.HISTORY, RowKeys.DELETED)) {
            for (var row : ShardView.rowsFrom(table, kind, state.getStraysFrom())) {
                if (!dropIfStray(row)) {
                    state.setStraysFrom(row.key());
                    return;
                }
            }
        }
        state.clearStraysFrom();
    }

    /** @return false if the batch ended first */
    private boolean dropStrayRows() {
        var rows = new StagedRows(table, state);
        for (KeyRows key : ShardView.stagedKeys(table, state)) {
            ByteString name = key.getNameBytes();
            if (!range.contains(KeyHash.of(name.toByteArray()))) {
                rows.unreserve(name, key.getReservedFor());
                for (RowNote row : key.getRowsList()) {
                    if (!spend()) {
                        return false;
                    }
                    rows.drop(name, row);
                }
            }
        }
        return true;
    }

    /** @return false if the batch ended first */
    private boolean dropIfStray(TableView.Entry row) {
        ByteString name = RowKeys.nameIn(row.key());
        if (range.contains(KeyHash.of(name.toByteArray()))) {
            return spend();
        }
        Version version = RowDecoder.parse(row.value(), Version.parser());
        boolean isDropped = dropChain(name, version.getChain()) && drop(row.key());
        if (isDropped && row.key().startsWith(RowKeys.HISTORY)) {
            KeyHistory.remove(table, name, version);
        } else if (isDropped && VersionRows.isLong(version)) {
            VersionRows.dropSummary(table, row.key());
        }
        return isDropped;
    }

    /** Has something of a key's collected once it is old enough. */
    static void enqueue(Table table, ShardState.Builder state, ByteString name, Expiry.Builder what) {
        state.setLastSerial(state.getLastSerial() + 1);
        table.put(
                RowKeys.expiry(state.getLastSerial()),
                what.setNameBytes(name).setSince(state.getClock()).build().toByteString());
    }

    private void forgetRetiredTickets() {
        ByteString from = state.getForgottenThrough().isEmpty() ? RowKeys.ticket(0, 0) : state.getForgottenThrough();
        for (var row : table.scan(from, RowKeys.ticket(state.getTicketsRetiredBefore(), 0))) {
            if (!drop(row.key())) {
                return;
            }
            state.setForgottenThrough(row.key());
        }
    }

    private void forgetMultipartEnds() {
        ByteString from = state.getEndsForgottenThrough().isEmpty()
                ? RowKeys.multipartEndsFrom(0)
                : state.getEndsForgottenThrough();
        for (var row : table.scan(from, RowKeys.multipartEndsFrom(MultipartEndGuard.oldestLiveAt(state.getClock())))) {
            if (!drop(row.key())) {
                return;
            }
            state.setEndsForgottenThrough(row.key());
        }
    }

    private void forgetReceipts(Tick tick) {
        var dropped = new ArrayList<TableView.Entry>();
        for (var row : ShardView.rowsFrom(table, RowKeys.RECEIPTS, state.getReceiptsForgottenThrough())) {
            if (RowKeys.expiryOfReceipt(row.key()) > state.getClock() || !drop(row.key())) {
                break;
            }
            state.setReceiptsForgottenThrough(row.key());
            dropped.add(row);
        }
        dropped.forEach(row -> ReceiptExpiry.renewOrNote(table, row, tick, state.getClock()));
    }

    private void collectSince(long latest) {
        for (var row : table.scan(RowKeys.expiry(state.getExpiredThrough() + 1), RowKeys.expiry(Long.MAX_VALUE))) {
            Expiry expiry = RowDecoder.parse(row.value(), Expiry.parser());
            if (expiry.getSince() > latest || !collect(expiry)) {
                return;
            }
            table.delete(row.key());
            state.setExpiredThrough(RowKeys.lastNumber(row.key()));
        }
    }

    /** @return false if the batch ended first */
    private boolean collect(Expiry expiry) {
        ByteString name = expiry.getNameBytes();
        return switch (expiry.getWhatCase()) {
            case VERSION -> drop(RowKeys.replaced(name, expiry.getVersion()));
            case CHAIN -> expireChain(name, expiry.getChain());
            case TOMBSTONE -> dropTombstone(name, expiry.getTombstone());
            case WHAT_NOT_SET -> throw new IllegalStateException("an expiry from a newer version");
        };
    }

    private void dropKeptDeletes(Tick tick) {
        while (state.getDeletesDropped() < state.getDeletesKept()) {
            long serial = state.getDeletesDropped() + 1;
            DeleteExpiry expiry = RowDecoder.get(table, RowKeys.deleteExpiry(serial), DeleteExpiry.parser())
                    .orElseThrow();
            long life = Math.max(
                    tick.getKeepReplacedMillis(),
                    serial <= state.getDeletesReleased() ? 0 : tick.getKeepDeletedMillis());
            if (state.getClock() - expiry.getSince() < life
                    || !drop(RowKeys.deleted(expiry.getNameBytes(), expiry.getVersion()))) {
                return;
            }
            state.setDroppedDeleteMillis(Math.max(state.getDroppedDeleteMillis(), expiry.getDeletedMillis()));
            if (expiry.getChain() != 0 && !unpin(expiry.getNameBytes(), expiry.getChain())) {
                return;
            }
            table.delete(RowKeys.deleteExpiry(serial));
            state.setDeletesDropped(serial);
            if (expiry.getSize() <= ObjectMachine.MAX_INLINE_BYTES) {
                state.setDroppedInlineBytes(state.getDroppedInlineBytes() + KeptDeletes.bytesOf(expiry));
            }
        }
    }

    /** @return false if the batch ended first */
    private boolean unpin(ByteString name, long chain) {
        var pinned = ExtentChainRefCount.read(table, name, chain);
        if (pinned.goesWithItsPin() && !dropChain(name, chain)) {
            return false;
        }
        pinned.unpin(table);
        return true;
    }

    private boolean expireChain(ByteString name, long chain) {
        var pinned = ExtentChainRefCount.read(table, name, chain);
        if (!pinned.isPinned()) {
            return dropChain(name, chain);
        }
        pinned.noteExpired(table);
        return spend();
    }

    private boolean dropChain(ByteString name, long chain) {
        var extents = new ExtentChain(table, state, name, chain);
        for (var row : table.scan(RowKeys.extent(name, chain, 0), RowKeys.extent(name, chain + 1, 0))) {
            if (!spend()) {
                return false;
            }
            extents.drop(row);
        }
        return true;
    }

    private boolean dropTombstone(ByteString name, long version) {
        Version tombstone =
                RowDecoder.get(table, RowKeys.tombstone(name), Version.parser()).orElse(Version.getDefaultInstance());
        if (tombstone.getNumber() != version) {
            return spend();
        }
        state.setVersionFloor(Math.max(state.getVersionFloor(), version));
        state.setForgottenModifiedMillis(
                Math.max(state.getForgottenModifiedMillis(), VersionTimes.latestOf(tombstone)));
        return drop(RowKeys.tombstone(name));
    }

    private boolean drop(ByteString key) {
        boolean allowed = spend();
        if (allowed) {
            table.delete(key);
        }
        return allowed;
    }

    private boolean spend() {
        boolean allowed = rowsLeft > 0;
        if (allowed) {
            rowsLeft--;
        }
        return allowed;
    }
}
