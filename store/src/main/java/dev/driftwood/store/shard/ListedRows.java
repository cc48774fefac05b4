package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Version;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The keys that a listing goes through, in order, each with its newest version that the listing may show. */
final class ListedRows {
    record Row(ByteString name, Version version) {
        static Row of(TableView table, TableView.Entry row) {
            return new Row(RowKeys.nameIn(row.key()), VersionRows.listed(table, row));
        }
    }

    private ListedRows() {}

    /** @param isShown passes over the versions of another bucket. A head is listed whatever it says, unless the key has a history to show */
    static Iterable<Row> between(
            TableView table, ByteString from, ByteString end, boolean withHistory, Predicate<Version> isShown) {
        return () -> {
            Iterator<Row> heads = StreamSupport.stream(
                            table.scan(RowKeys.head(from), RowKeys.head(end)).spliterator(), false)
                    .map(row -> Row.of(table, row))
                    .iterator();
            return withHistory
                    ? new Merger(table, heads, from, end, isShown).rows().iterator()
                    : heads;
        };
    }

    static Optional<Row> first(TableView table, ByteString fromKey, ByteString endKey) {
        var rows = table.scan(Collections.min(List.of(fromKey, endKey), ShardView.ORDER), endKey)
                .iterator();
        return Optional.ofNullable(rows.hasNext() ? rows.next() : null).map(row -> Row.of(table, row));
    }

    private static final class Merger {
        private final TableView table;
        private final Iterator<Row> heads;
        private final ByteString end;
        private final Predicate<Version> isShown;
        private Optional<Row> head;
        private Optional<Row> past;

        Merger(TableView table, Iterator<Row> heads, ByteString from, ByteString end, Predicate<Version> isShown) {
            this.table = table;
            this.heads = heads;
            this.end = RowKeys.historyUnder(end);
            this.isShown = isShown;
            this.head = nextHead();
            this.past = historyFrom(RowKeys.historyUnder(from));
        }

        Stream<Row> rows() {
            return Stream.generate(this::next).takeWhile(Optional::isPresent).map(Optional::orElseThrow);
        }

        private Optional<Row> next() {
            int order = past.isEmpty()
                    ? -1
                    : head.isEmpty()
                            ? 1
                            : ShardView.ORDER.compare(
                                    head.get().name(), past.get().name());
            Optional<Row> next =
                    order < 0 || (order == 0 && isShown.test(head.orElseThrow().version())) ? head : past;
            if (order <= 0) {
                head = nextHead();
            }
            if (order < 0) {
                return next;
            }
            past = historyFrom(
                    TableView.endOf(RowKeys.historyOf(past.orElseThrow().name())));
            return next.map(row -> new Row(
                    row.name(), row.version().toBuilder().setHasHistory(true).build()));
        }

        private Optional<Row> nextHead() {
            return heads.hasNext() ? Optional.of(heads.next()) : Optional.empty();
        }

        /** It seeks, since one key can have a million versions. */
        private Optional<Row> historyFrom(ByteString key) {
            return first(table, key, end);
        }
    }
}
