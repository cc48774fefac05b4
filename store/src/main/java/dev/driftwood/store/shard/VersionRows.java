package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.LostRow;
import dev.driftwood.store.wire.Version;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The rows of heads and of histories. Long metadata puts such a row's value apart from its key, where it can be lost alone. So a long
 * row has a summary beside it, which is the version as listings show it. A listing makes do with that, and a client's put or delete has
 * it take the place of a row that every holder has lost.
 *
 * <p>Why replicas agree: no command asks whether a row is lost, since only some may have lost it. A query asks, and a command that reads
 * only the summary then replaces the row on all of them. A summary goes whenever its row does, so a late command revives nothing.
 */
final class VersionRows {
    private static final int MOST_LOST_NAMED = 64;

    private VersionRows() {}

    /** The row must have no summary: it is new, or has been {@link #dropSummary prepared}. */
    static void put(Table table, ByteString key, Version version) {
        table.put(key, version.toByteString());
        if (isLong(version) && !table.isCommandFromV51OrEarlier()) {
            table.put(
                    RowKeys.summary(key),
                    ShardScan.asListed(version).toBuilder()
                            .setHasLostMetadata(true)
                            .build()
                            .toByteString());
        }
    }

    static boolean isLong(Version version) {
        return version.getSerializedSize() >= TableView.LONG_VALUE_BYTES;
    }

    /** For a row that is about to be replaced or deleted. */
    static void dropSummary(Table table, ByteString key) {
        if (!table.isCommandFromV51OrEarlier() && summaryOf(table, key).isPresent()) {
            table.delete(RowKeys.summary(key));
        }
    }

    /** Only for queries. */
    static Version listed(TableView table, TableView.Entry row) {
        return (row.hasLostValue() ? summaryOf(table, row.key()) : Optional.<Version>empty())
                .orElseGet(() -> RowDecoder.parse(row.value(), Version.parser()));
    }

    /** Only for queries. */
    static Optional<Version> listedHead(TableView table, ByteString name) {
        return table.find(RowKeys.head(name)).map(row -> listed(table, row));
    }

    /** Only for queries. */
    static List<LostRow> newestLost(TableView table, ByteString name) {
        return Stream.concat(
                        table.find(RowKeys.head(name)).stream(),
                        StreamSupport.stream(
                                table.scanPrefix(RowKeys.historyOf(name)).spliterator(), false))
                .filter(TableView.Entry::hasLostValue)
                .limit(MOST_LOST_NAMED)
                .flatMap(row -> summaryOf(table, row.key())
                        .map(summary -> LostRow.newBuilder()
                                .setKey(row.key())
                                .setNumber(summary.getNumber())
                                .build())
                        .stream())
                .toList();
    }

    static void giveUpMetadata(Table table, LostRow lost) {
        summaryOf(table, lost.getKey())
                .filter(summary -> summary.getNumber() == lost.getNumber())
                .ifPresent(summary -> {
                    table.delete(RowKeys.summary(lost.getKey()));
                    put(table, lost.getKey(), summary);
                });
    }

    private static Optional<Version> summaryOf(TableView table, ByteString key) {
        return RowDecoder.get(table, RowKeys.summary(key), Version.parser());
    }
}
