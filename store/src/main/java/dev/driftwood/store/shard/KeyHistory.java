package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.VersionOrBuilder;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The versions of a key that are kept for good, but for its head. They are the noncurrent versions and the delete markers of a
 * bucket with versioning, and any object of a lost bucket whose place a write has taken before it was recovered.
 */
public final class KeyHistory {
    private final TableView table;
    private final ByteString name;

    KeyHistory(TableView table, ByteString name) {
        this.table = table;
        this.name = name;
    }

    /** It never changes, so the history is ordered by it. */
    public static long firstNumberOf(VersionOrBuilder version) {
        return version.getFirstNumber() != 0 ? version.getFirstNumber() : version.getNumber();
    }

    static long idOf(Version version) {
        return version.getIsVersioned() ? firstNumberOf(version) : 0;
    }

    /** A version whose id is 0 is found by its first number as well. */
    Optional<Version> find(long id, Optional<Version> head) {
        return head.filter(version -> idOf(version) == id || firstNumberOf(version) == id)
                .or(() -> RowDecoder.get(
                        table,
                        RowKeys.history(name, id != 0 ? id : RowDecoder.number(table, RowKeys.nullVersion(name), 0)),
                        Version.parser()));
    }

    Optional<Version> newest() {
        return before(Long.MAX_VALUE).findFirst();
    }

    /** Those with lower first numbers, the newest first. */
    Stream<Version> before(long firstNumber) {
        return rowsBefore(firstNumber).map(KeyHistory::versionIn);
    }

    /** Only for queries. */
    Stream<Version> listedBefore(long firstNumber) {
        return rowsBefore(firstNumber).map(row -> ShardScan.asListed(VersionRows.listed(table, row)));
    }

    private Stream<TableView.Entry> rowsBefore(long firstNumber) {
        var rows = table.scan(
                RowKeys.history(name, firstNumber).concat(RowKeys.LOWEST), TableView.endOf(RowKeys.historyOf(name)));
        return StreamSupport.stream(rows.spliterator(), false);
    }

    /** A version becomes current again only when all later ones are gone. So no other lies between those of one chain. */
    boolean readsFrom(long chain) {
        return table.floor(RowKeys.history(name, chain))
                .filter(row -> row.key().startsWith(RowKeys.historyOf(name))
                        && versionIn(row).getChain() == chain)
                .isPresent();
    }

    static void put(Table table, ByteString name, Version version) {
        VersionRows.put(table, RowKeys.history(name, firstNumberOf(version)), version);
        if (!version.getIsVersioned()) {
            table.put(RowKeys.nullVersion(name), RowKeys.number(firstNumberOf(version)));
        }
    }

    static void remove(Table table, ByteString name, Version version) {
        VersionRows.dropSummary(table, RowKeys.history(name, firstNumberOf(version)));
        table.delete(RowKeys.history(name, firstNumberOf(version)));
        if (RowDecoder.number(table, RowKeys.nullVersion(name), 0) == firstNumberOf(version)) {
            table.delete(RowKeys.nullVersion(name));
        }
    }

    private static Version versionIn(TableView.Entry row) {
        return RowDecoder.parse(row.value(), Version.parser());
    }
}
