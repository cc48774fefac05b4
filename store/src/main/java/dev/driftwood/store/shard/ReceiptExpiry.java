package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.ExpiredReceipts;
import dev.driftwood.store.wire.FormerRounds;
import dev.driftwood.store.wire.HomeRange;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Receipt;
import dev.driftwood.store.wire.Tick;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.StreamSupport;

/**
 * Ends the lives of {@link Receipts}, so that a revived home either finds all of its own or is told that some are gone.
 *
 * <p>Those of a home that has not just answered are kept. If it is down it begins no transactions meanwhile, so they take no more room than they did.
 */
final class ReceiptExpiry {
    private static final long RENEWAL_MILLIS = Duration.ofDays(1).toMillis();

    private ReceiptExpiry() {}

    static List<KeyHash> homesDueBy(
            TableView table, ByteString from, long clock, Function<KeyHash, HashRange> shardAround) {
        var homes = new HashMap<HashRange, KeyHash>();
        Optional<ByteString> receipt = firstFrom(table, from);
        while (receipt.isPresent() && RowKeys.expiryOfReceipt(receipt.get()) <= clock) {
            long expiry = RowKeys.expiryOfReceipt(receipt.get());
            var home = new KeyHash(RowKeys.homeOfReceipt(receipt.get()));
            HashRange shard = shardAround.apply(home);
            homes.putIfAbsent(shard, home);
            // Serials never reach that number, so this is just past the shard's receipts in the batch.
            receipt = firstFrom(table, RowKeys.receipt(expiry, shard.last(), Long.MAX_VALUE, 0));
        }
        return List.copyOf(homes.values());
    }

    private static Optional<ByteString> firstFrom(TableView table, ByteString from) {
        return StreamSupport.stream(
                        ShardView.rowsFrom(table, RowKeys.RECEIPTS, from).spliterator(), false)
                .findFirst()
                .map(TableView.Entry::key);
    }

    /** For a receipt whose row has just been deleted. */
    static void renewOrNote(Table table, TableView.Entry row, Tick tick, long now) {
        long home = RowKeys.homeOfReceipt(row.key());
        if (tick.getSilentHomesList().stream().anyMatch(silent -> overlaps(silent, home, home))) {
            table.put(
                    RowKeys.withExpiry(row.key(), (Math.ceilDiv(now, RENEWAL_MILLIS) + 1) * RENEWAL_MILLIS),
                    row.value());
            return;
        }
        Receipt receipt = RowDecoder.parse(row.value(), Receipt.parser());
        ByteString key = RowKeys.expiredReceipts(receipt.getSeries(), receipt.getLifeMillis());
        ExpiredReceipts.Builder expired = RowDecoder.get(table, key, ExpiredReceipts.parser())
                .map(ExpiredReceipts::toBuilder)
                .orElseGet(() -> ExpiredReceipts.newBuilder()
                        .setSeries(receipt.getSeries())
                        .setLifeMillis(receipt.getLifeMillis())
                        .setHomes(HomeRange.newBuilder().setFirst(home).setLast(home)));
        HomeRange.Builder homes = expired.getHomesBuilder();
        homes.setFirst(Math.min(homes.getFirst(), home)).setLast(Math.max(homes.getLast(), home));
        expired.setLastSequence(Math.max(expired.getLastSequence(), RowKeys.lastNumber(row.key())));
        table.put(key, expired.build().toByteString());
    }

    /** Of the receipts that the query might have found, or 0 if none has expired. */
    static long longestExpiredLife(TableView table, ListReceipts query) {
        FormerRounds transactions = query.getOf();
        return StreamSupport.stream(table.scanPrefix(RowKeys.EXPIRED_RECEIPTS).spliterator(), false)
                .map(row -> RowDecoder.parse(row.value(), ExpiredReceipts.parser()))
                .filter(expired -> query.getLeastSeries() <= expired.getSeries()
                        && expired.getSeries() < transactions.getBelowSeries())
                .filter(expired ->
                        overlaps(expired.getHomes(), transactions.getFirstHome(), transactions.getLastHome()))
                .filter(expired -> expired.getLastSequence() >= query.getLeastSequence())
                .mapToLong(ExpiredReceipts::getLifeMillis)
                .max()
                .orElse(0);
    }

    private static boolean overlaps(HomeRange homes, long first, long last) {
        return homes.getFirst() <= last && first <= homes.getLast();
    }
}
