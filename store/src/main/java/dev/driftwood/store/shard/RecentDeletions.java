package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Expiry;
import java.util.ArrayList;
import java.util.List;

/** The names of some of the keys that a shard has deleted lately. They may have been written again since. */
public record RecentDeletions(List<ByteString> names, long throughSerial) {
    /** Looks at so many of the rows that await collection. */
    static RecentDeletions read(TableView table, long afterSerial, long lastSerial, int limit) {
        List<ByteString> names = new ArrayList<>();
        long after = Math.clamp(RowDecoder.state(table).getExpiredThrough(), afterSerial, lastSerial);
        int seen = 0;
        for (var row : table.scan(RowKeys.expiry(after + 1), RowKeys.expiry(lastSerial + 1))) {
            Expiry expiry = RowDecoder.parse(row.value(), Expiry.parser());
            if (expiry.hasTombstone()) {
                names.add(expiry.getNameBytes());
            }
            if (++seen == limit) {
                return new RecentDeletions(names, RowKeys.lastNumber(row.key()));
            }
        }
        return new RecentDeletions(names, lastSerial);
    }
}
