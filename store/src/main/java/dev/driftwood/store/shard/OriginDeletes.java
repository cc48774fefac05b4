package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Displaced;
import dev.driftwood.store.wire.ForgetDeletes;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.StreamSupport;

/**
 * The keys that were deleted while their bucket followed an origin, or whose object there was {@link Displaced}. Unlike tombstones, these
 * rows stay for as long as it follows, or may go on to. A row's value is that message, if there is one, and then eight bytes of a revision.
 */
public final class OriginDeletes {

    private static final int NAMES_IN_A_BATCH = 128;
    private static final int NAME_OFFSET = RowKeys.ORIGIN_DELETES.size() + Long.BYTES;
    private static final Version MARKER =
            Version.newBuilder().setIsDeleteMarker(true).build();

    /**
     * Consecutive rows of one origin.
     *
     * @param revision one in which the catalog had that origin
     * @param lastRow where to go on with the same origin
     */
    public record Batch(long origin, long revision, List<ByteString> names, ByteString lastRow) {

        /** Where to go on with the next origin. */
        public ByteString pastItsOrigin() {
            return RowKeys.originDelete(origin, RowKeys.AFTER_TEXT);
        }
    }

    private OriginDeletes() {}

    /** A node that has yet to learn that the following has ended would copy the key again, so such a delete fences that node off. */
    static void note(Table table, Write delete) {
        SegmentRevision seen = delete.getAdmittedBy();
        if (delete.getCopiedFrom() != 0) {
            return;
        } else if (seen.getOrigin() != 0) {
            put(table, delete, displacedOf(table, seen.getOrigin(), delete.getNameBytes()));
        } else if (seen.getHadOrigin()) {
            WriteGuard.raiseFence(seen, table);
        }
    }

    static void put(Table table, Write write, Optional<Displaced> displaced) {
        SegmentRevision seen = write.getAdmittedBy();
        table.put(
                RowKeys.originDelete(seen.getOrigin(), write.getNameBytes()),
                displaced
                        .map(Displaced::toByteString)
                        .orElse(ByteString.EMPTY)
                        .concat(RowKeys.number(seen.getRevision())));
    }

    static Optional<Displaced> displacedOf(TableView table, long origin, ByteString name) {
        return table.get(RowKeys.originDelete(origin, name)).flatMap(OriginDeletes::displacedIn);
    }

    private static Optional<Displaced> displacedIn(ByteString value) {
        return Optional.of(value.substring(0, value.size() - Long.BYTES))
                .filter(message -> !message.isEmpty())
                .map(message -> RowDecoder.parse(message, Displaced.parser()));
    }

    static boolean has(TableView table, long origin, ByteString name) {
        return table.get(RowKeys.originDelete(origin, name)).isPresent();
    }

    /** Empty if the origin still answers for the key. */
    static Optional<Version> lastKnownOf(TableView table, long origin, ByteString name) {
        return VersionRows.listedHead(table, name)
                .or(() -> Optional.of(MARKER).filter(_ -> has(table, origin, name)))
                .or(() -> new KeyHistory(table, name).newest())
                .map(version -> displacedOf(table, origin, name)
                        .map(displaced ->
                                version.toBuilder().setDisplaced(displaced).build())
                        .orElse(version));
    }

    /** Each is a delete marker. It has the number, the date and the kind of its key's displaced object, if there is one. */
    static Iterable<ListedRows.Row> between(TableView table, long origin, ByteString from, ByteString end) {
        var rows = table.scan(RowKeys.originDelete(origin, from), RowKeys.originDelete(origin, end));
        return () -> StreamSupport.stream(rows.spliterator(), false)
                .map(row -> new ListedRows.Row(
                        row.key().substring(NAME_OFFSET),
                        displacedIn(row.value())
                                .map(displaced -> MARKER.toBuilder()
                                        .setNumber(displaced.getNumber())
                                        .setNoncurrentMillis(displaced.getMillis())
                                        .setIsVersioned(displaced.getIsVersion())
                                        .build())
                                .orElse(MARKER)))
                .iterator();
    }

    static Optional<Batch> after(TableView table, ByteString after) {
        var rows = new ArrayList<TableView.Entry>();
        for (var row : ShardView.rowsFrom(table, RowKeys.ORIGIN_DELETES, after.concat(RowKeys.LOWEST))) {
            if (rows.size() == NAMES_IN_A_BATCH || (!rows.isEmpty() && originOf(row) != originOf(rows.getFirst()))) {
                break;
            }
            rows.add(row);
        }
        return rows.stream()
                .findFirst()
                .map(first -> new Batch(
                        originOf(first),
                        RowKeys.lastNumber(first.value()),
                        rows.stream()
                                .map(row -> row.key().substring(NAME_OFFSET))
                                .toList(),
                        rows.getLast().key()));
    }

    /** The fence stops every copy that is still on its way. */
    static void forget(Table table, ForgetDeletes command) {
        WriteGuard.raiseFence(command.getSeenIn(), table);
        command.getNamesList().forEach(name -> table.delete(RowKeys.originDelete(command.getOrigin(), name)));
    }

    private static long originOf(TableView.Entry row) {
        return RowKeys.lastNumber(row.key().substring(0, NAME_OFFSET));
    }
}
