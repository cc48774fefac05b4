package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.DeleteExpiry;
import dev.driftwood.store.wire.DeletedAfter;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Version;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The versions of a key that deletes have removed, and that are kept so that those can be undone. Each has the date of its delete as the
 * time at which it became noncurrent.
 *
 * <p><b>Why they are hidden.</b> They have rows of their own, which no look-up of a key and no listing of objects or versions reads.
 *
 * <p><b>Why their bytes stay.</b> Each {@linkplain ExtentChainRefCount pins} its chain of extents, and with that the rows by which files are
 * repaired, moved and spared.
 */
record KeptDeletes(TableView table, ByteString name) {
    /** The row of its version, its place in the queue, its pin and its first extent. Each has the key's name. */
    private static final int ROWS = 4;

    private static final int ROW_OVERHEAD_BYTES = 64;

    /** About what it takes on a disk. An empty object takes something too. */
    static long bytesOf(DeleteExpiry kept) {
        return kept.getSize() + (long) ROWS * (kept.getNameBytes().size() + ROW_OVERHEAD_BYTES);
    }

    /** @param version with the bucket and the date of its delete */
    static void keep(ShardUpdate shard, ByteString name, Version version) {
        ExtentChainRefCount.read(shard.table(), name, version.getChain()).pin(shard.table());
        DeleteExpiry expiry = DeleteExpiry.newBuilder()
                .setSince(shard.state().getClock())
                .setNameBytes(name)
                .setVersion(version.getNumber())
                .setChain(version.getChain())
                .setSize(version.getSize())
                .setDeletedMillis(version.getNoncurrentMillis())
                .build();
        shard.state().setDeletesKept(shard.state().getDeletesKept() + 1);
        shard.table().put(RowKeys.deleteExpiry(shard.state().getDeletesKept()), expiry.toByteString());
        shard.table().put(RowKeys.deleted(name, version.getNumber()), version.toByteString());
    }

    /** Its place in the queue stays, so that serials have no gaps. */
    static void dropEarly(ShardUpdate shard, long serial) {
        ByteString row = RowKeys.deleteExpiry(serial);
        RowDecoder.get(shard.table(), row, DeleteExpiry.parser())
                .filter(expiry -> expiry.getChain() != 0)
                .ifPresent(expiry -> {
                    shard.table().delete(RowKeys.deleted(expiry.getNameBytes(), expiry.getVersion()));
                    new ExtentChain(shard.table(), shard.state(), expiry.getNameBytes(), expiry.getChain()).unpin();
                    shard.table()
                            .put(
                                    row,
                                    expiry.toBuilder()
                                            .clearChain()
                                            .clearSize()
                                            .build()
                                            .toByteString());
                    shard.state()
                            .setDroppedDeleteMillis(
                                    Math.max(shard.state().getDroppedDeleteMillis(), expiry.getDeletedMillis()));
                });
    }

    /** A kept delete that has gone is later than all that were never kept. */
    static void noteUnkeptUntil(ShardState.Builder state, long millis) {
        if (!state.getKnowsOfUnkeptDeletes() && state.getDroppedDeleteMillis() == 0) {
            state.setDroppedDeleteMillis(millis);
        }
        state.setKnowsOfUnkeptDeletes(true);
    }

    static boolean hasLostBytes(TableView table, long serial, Set<Ticket> lostFiles) {
        return RowDecoder.get(table, RowKeys.deleteExpiry(serial), DeleteExpiry.parser())
                .filter(expiry -> table.find(RowKeys.deleted(expiry.getNameBytes(), expiry.getVersion()))
                                .filter(TableView.Entry::hasLostValue)
                                .isPresent()
                        || ExtentChain.hasLostBytes(table, expiry.getNameBytes(), expiry.getChain(), lostFiles, true))
                .isPresent();
    }

    Optional<Version> find(long number) {
        return RowDecoder.get(table, RowKeys.deleted(name, number), Version.parser());
    }

    /** One row for each key. It seeks, since a key can be deleted a million times in a day. */
    static Iterable<ListedRows.Row> between(TableView table, ByteString from, ByteString end, DeletedAfter wanted) {
        ByteString last = RowKeys.deletedUnder(end);
        return () -> Stream.iterate(
                        ListedRows.first(table, RowKeys.deletedUnder(from), last),
                        Optional::isPresent,
                        row -> ListedRows.first(
                                table,
                                TableView.endOf(
                                        RowKeys.deletedOf(row.orElseThrow().name())),
                                last))
                .map(Optional::orElseThrow)
                .map(oldest -> new ListedRows.Row(
                        oldest.name(), new KeptDeletes(table, oldest.name()).choose(oldest.version(), wanted)))
                .iterator();
    }

    /** A key's numbers rise with the dates of its deletes, and from one bucket of a name to the next. */
    private Version choose(Version oldest, DeletedAfter wanted) {
        Version newest = ListedRows.Row.of(
                        table,
                        table.floor(RowKeys.deleted(name, Long.MAX_VALUE)).orElseThrow())
                .version();
        Predicate<Version> counts =
                version -> wanted.getWithEarlierBuckets() || version.getBucketId() == wanted.getBucketId();
        if (!counts.test(newest)) {
            return Version.getDefaultInstance();
        }
        Predicate<Version> isAfter = counts.and(version -> version.getNoncurrentMillis() > wanted.getMillis());
        Version first = newest;
        for (long low = oldest.getNumber(), high = newest.getNumber(); low < high; ) {
            long middle = low + (high - low) / 2;
            Version next = ListedRows.first(table, RowKeys.deleted(name, middle), RowKeys.deleted(name, Long.MAX_VALUE))
                    .orElseThrow()
                    .version();
            if (isAfter.test(next)) {
                first = next;
                high = middle;
            } else {
                low = next.getNumber() + 1;
            }
        }
        // It is of a bucket that was asked for, so the scan need not ask whether it is an orphan.
        return first.toBuilder()
                .clearBucketId()
                .clearMadeFrom()
                .setLastDeleted(newest.getNumber())
                .build();
    }
}
