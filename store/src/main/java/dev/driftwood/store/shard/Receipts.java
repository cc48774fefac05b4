package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.FencedRounds;
import dev.driftwood.store.wire.FormerRounds;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Receipt;
import dev.driftwood.store.wire.ReceiptPage;
import dev.driftwood.store.wire.RoundName;
import dev.driftwood.store.wire.RowNote;
import dev.driftwood.store.wire.Write;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a shard can tell a revived home about the transactions that have written here.
 *
 * <p><b>Why the list is final.</b> A version and its receipt are made by one command. Once transactions are fenced, none of them can stage a
 * row or write without one. Their receipts are listed only when the rows that they had staged before are gone.
 */
final class Receipts {
    /** Receipts expire in about so many batches in a life, each sorted by home. So a listing skips those of other homes. */
    private static final int BATCHES_PER_LIFE = 16;

    private static final int MAX_ROWS_SEARCHED = 20_000;
    private static final int MAX_PAGE_BYTES = 128 << 10;
    private static final int MAX_STAGED_KEYS_LISTED = 128;

    private Receipts() {}

    static <R extends WriteResult> R leave(ShardUpdate shard, WriteId transaction, Write write, R result) {
        if (write.hasReceipt() && result instanceof WriteResult.Written written && written.version() != 0) {
            Receipt blank = write.getReceipt();
            long batch = Math.ceilDiv(blank.getLifeMillis(), BATCHES_PER_LIFE);
            long end = shard.state().getClock() + VersionAges.LONGEST_TICK.toMillis() + blank.getLifeMillis();
            Receipt.Builder receipt = Receipt.newBuilder()
                    .setLabel(blank.getLabel())
                    .setSeries(transaction.writer())
                    .setLifeMillis(blank.getLifeMillis())
                    .setNameBytes(write.getNameBytes())
                    .setVersion(written.version());
            if (write.hasAppend()) {
                receipt.setSize(written.size());
            }
            long serial = shard.state().getReceiptsMade();
            shard.state().setReceiptsMade(serial + 1);
            shard.table()
                    .put(
                            RowKeys.receipt(
                                    Math.ceilDiv(end, batch) * batch, blank.getHome(), serial, transaction.sequence()),
                            receipt.build().toByteString());
        }
        return result;
    }

    static void fence(Table table, FormerRounds transactions) {
        List<FormerRounds> fenced = fencedIn(table);
        if (fenced.stream().noneMatch(other -> includes(other, transactions))) {
            var all = FencedRounds.newBuilder().addRounds(transactions);
            fenced.stream().filter(other -> !includes(transactions, other)).forEach(all::addRounds);
            table.put(RowKeys.FENCED_ROUNDS, all.build().toByteString());
        }
    }

    static boolean isFenced(TableView table, long home, long series) {
        return fencedIn(table).stream().anyMatch(transactions -> includes(transactions, home, series));
    }

    static ReceiptPage list(TableView table, List<KeyRows> stagedKeys, HashRange range, ListReceipts query) {
        FormerRounds transactions = query.getOf();
        Predicate<RoundName> isWanted =
                transaction -> includes(transactions, transaction.getHome(), transaction.getSeries());
        List<KeyRows> open = stagedKeys.stream()
                .filter(key -> key.getRowsList().stream().map(RowNote::getRound).anyMatch(isWanted))
                .limit(MAX_STAGED_KEYS_LISTED)
                .toList();
        if (open.isEmpty()) {
            return pageOf(table, query)
                    .setLastHash(range.last())
                    .setExpiredLifeMillis(ReceiptExpiry.longestExpiredLife(table, query))
                    .build();
        }
        ReceiptPage.Builder page = ReceiptPage.newBuilder();
        StagedRowConflicts.byTransaction(open).stream()
                .filter(rows -> isWanted.test(rows.getRound()))
                .forEach(page::addStaged);
        return page.build();
    }

    private static ReceiptPage.Builder pageOf(TableView table, ListReceipts query) {
        ReceiptPage.Builder page = ReceiptPage.newBuilder();
        long firstHome = query.getOf().getFirstHome();
        Iterator<TableView.Entry> rows = rowsFrom(table, query.getFrom());
        int bytes = 0;
        for (int searched = 0; rows.hasNext(); searched++) {
            TableView.Entry row = rows.next();
            long home = RowKeys.homeOfReceipt(row.key());
            if (searched == MAX_ROWS_SEARCHED || bytes > MAX_PAGE_BYTES) {
                return page.setNext(row.key());
            } else if (home < firstHome || home > query.getOf().getLastHome()) {
                long expiry = RowKeys.expiryOfReceipt(row.key()) + (home < firstHome ? 0 : 1);
                rows = rowsFrom(table, RowKeys.receipt(expiry, firstHome, 0, 0));
            } else if (RowKeys.lastNumber(row.key()) >= query.getLeastSequence()) {
                page.addReceipts(RowDecoder.parse(row.value(), Receipt.parser()));
                bytes += row.value().size();
            }
        }
        return page;
    }

    private static Iterator<TableView.Entry> rowsFrom(TableView table, ByteString from) {
        return ShardView.rowsFrom(table, RowKeys.RECEIPTS, from).iterator();
    }

    private static List<FormerRounds> fencedIn(TableView table) {
        return RowDecoder.get(table, RowKeys.FENCED_ROUNDS, FencedRounds.parser())
                .map(FencedRounds::getRoundsList)
                .orElse(List.of());
    }

    private static boolean includes(FormerRounds transactions, long home, long series) {
        return transactions.getFirstHome() <= home
                && home <= transactions.getLastHome()
                && series < transactions.getBelowSeries();
    }

    private static boolean includes(FormerRounds all, FormerRounds some) {
        long series = some.getBelowSeries() - 1;
        return includes(all, some.getFirstHome(), series) && includes(all, some.getLastHome(), series);
    }
}
