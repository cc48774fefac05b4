package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.wire.DeletedKeys;
import dev.driftwood.store.wire.Expiry;
import dev.driftwood.store.wire.ShardMoment;
import dev.driftwood.store.wire.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The names of some of the keys that a shard has deleted lately. They may have been written again since. */
public record RecentDeletions(List<ByteString> names, long throughSerial) {
    /** With names of the greatest length, a reply is then as large as a scan's. */
    private static final int ROWS_IN_A_REPLY = 128;

    static ShardMoment momentOf(HashRange range, RecoveryEpoch era, long serial) {
        return ShardMoment.newBuilder()
                .setFirstHash(range.first())
                .setLastHash(range.last())
                .setEra(era.number())
                .setSerial(serial)
                .build();
    }

    /** Only the deletions that took a key out of listings. */
    static DeletedKeys since(ShardMoment then, TableView table, HashRange range, RecoveryEpoch era) {
        ShardState state = RowDecoder.state(table);
        DeletedKeys.Builder reply = DeletedKeys.newBuilder();
        if (!then.equals(momentOf(range, era, then.getSerial())) || state.getExpiredThrough() > then.getSerial()) {
            return reply.setIsUnknown(true).build();
        }
        RecentDeletions found = read(
                table, then.getSerial(), state.getLastSerial(), ROWS_IN_A_REPLY, deletion -> !deletion.getWasAbsent());
        found.names().forEach(reply::addNamesBytes);
        if (found.throughSerial() < state.getLastSerial()) {
            reply.setNext(momentOf(range, era, found.throughSerial()));
        }
        return reply.build();
    }

    /** Looks at so many of the rows that await collection. */
    static RecentDeletions read(TableView table, long afterSerial, long lastSerial, int limit) {
        return read(table, afterSerial, lastSerial, limit, _ -> true);
    }

    private static RecentDeletions read(
            TableView table, long afterSerial, long lastSerial, int limit, Predicate<Expiry> counts) {
        List<ByteString> names = new ArrayList<>();
        long after = Math.clamp(RowDecoder.state(table).getExpiredThrough(), afterSerial, lastSerial);
        int seen = 0;
        for (var row : table.scan(RowKeys.expiry(after + 1), RowKeys.expiry(lastSerial + 1))) {
            Expiry expiry = RowDecoder.parse(row.value(), Expiry.parser());
            if (expiry.hasTombstone() && counts.test(expiry)) {
                names.add(expiry.getNameBytes());
            }
            if (++seen == limit) {
                return new RecentDeletions(names, RowKeys.lastNumber(row.key()));
            }
        }
        return new RecentDeletions(names, lastSerial);
    }
}
